# A wiped holder counted as repaired before its disk had the copy (K8)

**Found by** the project itself, as known issue K8. An independent tester (a model) wrote its script.

**Symptom.** With eu-3 down, eu-2 returned empty and caught up. eu-1 lost its disk 1 s later. A final round sealed again, with no alarm.

**Cause.** A stream that the wiped holder had opened counted as proof of the copy. It opens after the catch-up in memory.

**Fix.** A replica records in `peer_logs` each peer process with which it has caught up, once its audit has found two copies. Only that record counts,
and only for the process that the stream names, since a later one may have had an older disk.

**Cost.** A small write after each restart of a peer. Two disks that are replaced in turn raise a false alarm if their stream stays open
throughout, and the second replica was restarted in between.

The record first covered [only the batches that the peer knew to be committed](copy_omits_acknowledged_batch.md).

**Tests.** `recovery/second_disk_lost_before_copy`, `copy_counts_only_for_the_named_process_and_after_the_stream_was_opened`.
