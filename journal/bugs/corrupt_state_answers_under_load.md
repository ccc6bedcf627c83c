# A corrupt copy of a batch gave wrong answers while updates continued

- **Symptom:** a log record that was changed under a valid checksum gave a wrong final value for as long as the cluster had no pause of 2 s.
- **Cause:** each file and connection computed its checksum anew from memory. Digests are comparable only at equal frontiers, which replicas under load never share.
- **Fix:** from wire version 6 on, the origin adds a CRC-32, which is verified in messages, logs, remote files and checkpoints. A log segment with a mismatch is quarantined.
- **Encoding:** a third variant of the batch's `Option<Control>`, so every message and record that contains a batch keeps its variant. XXH3 was rejected because the fault scripts could not compute it.
- **Rejected:** only skipping the record, which would give the log a new ID at every start.
- **Trap:** one flipped bit in the variant tag can yield a shorter batch without a checksum, so a log record with trailing bytes is corrupt too.
- **Cost:** 4 bytes for each copy of a batch. The CPU time was measured only [together with other fixes](../baseline-after-fixes.md).
- **Limit:** corruption of the store itself [needs a comparison between replicas](corrupt_memory_answers_under_load.md). A `Close` and the catalog have no such checksum.
- **Tests:** `disks/corrupt_state_answers_under_load`, `corrupt_batch_in_a_*`, `no_bit_flip_in_a_log_record_yields_another_batch`.
