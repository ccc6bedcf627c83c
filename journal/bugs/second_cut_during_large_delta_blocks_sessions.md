# A second cut during a large state delta blocked every session of a region

**Found by** an independent tester (a model).

**Symptom.** With a delta of over `inbox_bytes`, a new session got `LAGGING` for its own update until the second cut ended.

**Cause.** A receiver whose queue was full installed keys before it had the whole delta. Its tokens then covered positions that it could not reach
during the cut. Leaving those out of tokens would let reads move backward.

**Fix.** Such a receiver now [spools](repair_queues_all_counter_chunks.md) the excess, and installs nothing until the delta is in its region.

**Cost.** At a serving replica, the download of such a delta no longer overlaps its installation, and needs its size in free disk space. Without that space, the
replica installs early as before.

**Tests.** `repair/second_cut_during_large_delta_blocks_sessions`.
