# Acknowledged prize events stayed in memory

**Found by** an independent tester (a model).

**Symptom.** A player with a paid prize took 163 bytes instead of 76, and under a limit of 16 MiB wins were refused after 103,000 players.

**Cause.** An event and its acknowledgements leave memory only with the entry of their key, and an open tally kept a stub.

**Fix.** From wire version 7 on, an idle tally whose events are all acknowledged leaves like a closed key while the store is over its
threshold. Four things assumed that an open tally has an entry. An acknowledgement now loads the key. The digest subtracts the
acknowledgements that both a stub's record and memory have. A tally that is being loaded reserves its order in an open race. The mark of a
group without backfill waits for the record.

**Cost.** The next update or query of such a key costs a read. A digest reads the record of each stub with an acknowledgement in memory.
Open keys of other types still stay in memory with their events.

**Tests.** `cold/acknowledged_prizes_stay_in_memory`, `acknowledged_tallies_leave_memory_and_keep_their_events_and_digest` and
`tally_that_has_left_memory_keeps_its_order_in_a_later_race`.
