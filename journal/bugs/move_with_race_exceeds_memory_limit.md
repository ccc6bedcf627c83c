# A move, a restore or a repair held all cold tallies of a race in memory

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 16 MiB, the move of a cold `tally` keyspace took every replica to 64 MiB, although its race was long decided.

**Cause.** No open tally left memory until every position of its keyspace's race was decided. The destination of a move, a checkpoint and a state delta all get the
claims after the keys, and have no watermark meanwhile.

**Fix.** A race keeps an unclaimed tally in memory only while fewer than `first` keys have a claim, and not while the keyspace has no watermark or a repair is short of memory. A
race can therefore be open with cold keys. An update to such a key is acknowledged only after its load and its claim.

**Cost.** Of two finishers in one pipeline, a cold one could rank behind a later one in memory, until [a later fix](cold_finisher_is_overtaken_in_pipeline.md). That needed an open race after such an eviction, or a race that was added to cold keys.

**Tests.** `schema/move_with_race_exceeds_memory_limit`, `tally_leaves_memory_in_an_open_race_only_while_the_claims_may_be_missing` and
`cold_key_that_may_have_finished_awaits_its_load_and_then_its_claim`.
