# Saturated links made a region refuse nearly every update

**Found by** an independent tester (a model), in release 0.4.0.

**Symptom.** Links of 4 MiB/s that carry 70,000 updates in 15 s carried 400 to 16,000 under pipelines of 1 MB. About 20,000 got `UNKNOWN`, most got `no_mirror`,
and one round was sealed.

**Cause.** Probes share a connection with an origin's batches, of which 4 MiB could be uncommitted. The origin also sent all of them again every 200 ms.
The probes then exceeded the failure timeout, and working mirrors seemed failed.

**Fix.** The uncommitted bytes are limited to what was committed within the last 100 ms plus twice the latency without a queue, which is the origin's own sync and
the distance to its mirror. The limit assumes at least 2 MB/s. The excess waits in the update queue, which sheds it. A region with forwarders keeps its
send window instead, and was not tested on such links. A retransmission waits 2 µs longer for each
uncommitted byte, up to 1 s. The same load then had 67,000 `OK`, 312 `UNKNOWN` and no `no_mirror`, and sealed 33 rounds.

**Rejected.** A lane for probes needs a new wire version, and would leave seals behind seconds of batches.

**Cost.** After a pause, a burst starts with about 200 KB, and doubles with each commit. Large batches that a broken connection has lost are sent again up to 1 s later,
unless the other mirror has them. The peak throughput was not measured.

**Open.** The script still fails in 4 of 15 runs on a busy machine. Those acknowledge over 70,000 updates, and seal only 1 to 3 rounds. The cause was not traced.
All its replicas are in one region and use TCP, so the backpressure between regions does not apply.
The window does not limit the backlog of the broadcast lane, for which seals may wait.

**Limit.** A batch still takes a whole request, so one `BATCH` or HTTP request of megabytes occupies a slow link for its duration.

**Test.** `limits/saturated_links_refuse_all_updates`.
