# A barrier waited forever for a stream that only a lost disk had

**Found by** the simulator: seed 510005 at `297f2a2`, `schema_change_stalled`. Release 0.2.0 has the same rule.

**Symptom.** After the loss of one disk, a retirement neither finished nor was cancelled, and its keyspace refused updates until the
first member restarted or the catalog changed. Seals of keyspaces, moves and activations use the same barrier.

**Cause.** A cut-off origin opened a stream, whose empty first batch reached neither mirror. It reported that stream to the barrier,
and then lost its disk. No replica knew the stream any more, so none closed it, and the barrier never drops a reported stream.

**Fix.** A barrier starts again if a reported stream is still missing from the stream table 3 s after the last member's report.
The new barrier is as safe as one after a restart of the first member: a stream with updates is on two disks, and is reported again.

**Cost.** If a reported stream takes longer than 3 s to arrive, every member must report again.

**Test.** `seal_finishes_after_the_only_disk_with_a_reported_stream_is_lost`. It was not shown on real processes.
