# A second cut blocks the sessions of a replica that cannot spool a state delta (open)

**Found by** the project itself, as what [an earlier fix](second_cut_during_large_delta_blocks_sessions.md) left.

**Symptom.** A replica whose files were limited to 2 MiB received a delta of 100 MiB, and was cut off again. A new session got `LAGGING` for its own update.

**Cause.** With room for the delta neither in its queue nor on disk, it installs a part. Its tokens must then cover positions that it cannot reach during the cut.

**Failed attempt.** Without that early installation, the replica had installed nothing 60 s after the heal, which is worse. Keeping every chunk in memory would bring back
[an unbounded queue](repair_queues_all_counter_chunks.md). For a full inbox or a second delta, waiting [was tried too](second_cut_blocks_all_sessions.md). Those two cases have no script.

**Tests.** `repair/second_cut_with_full_disk_blocks_sessions`, which is expected to fail.
