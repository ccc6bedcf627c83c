# The standings of a large cold leaderboard never answered

**Found by** an independent tester (a model).

**Symptom.** `PROGRESS .. TOP` of a sealed board with 2,500,000 members got `LAGGING` for good, while the replica loaded it again and again.

**Cause.** A load builds no index, and eviction freed the key with its partial index.

**Fix.** A key stays in memory while its standings are indexed or its ranking is built. A closed key of 4 MiB or more also stays for 30 s after its
load and after its indexing, since either can outlast the request. Those pins are limited to 16 keys and 11% of the memory limit, or to the newest
key.

**Cost.** A pinned key that exceeds the read cache counts toward the limit for those 30 s.

**Tests.** `cold/cold_standings_never_answer` and `board_stays_in_memory_during_its_indexing_and_for_a_later_retry`.
