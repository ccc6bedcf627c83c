# A batch without a descriptor blocked every barrier

- **Found by** the simulator (seeds 266466 and 301591), and shown on real processes by an independent tester (a model).
- **Symptom:** after two lost disks and `accept-loss`, `schema seal` and `replica remove` never completed, and one log was never truncated.
- **Cause:** a mirror logged a stream's descriptor only while none of its batches was committed. The second mirror could log a later
  batch alone. After its restart no replica could name that stream, so none closed it, and every barrier waited for the `Close`.
- **Fix:** a holder also logs the descriptor with a batch if it stores no other batch of that stream.
- **Cost:** one descriptor in such a record. The format is unchanged. A log that an earlier release wrote may still lack it.
- **Tests:** `tests/faults/recovery/unnamed_stream_blocks_barriers.py`, `second_mirror_closes_a_stream_whose_first_batch_it_has_not_logged`.
