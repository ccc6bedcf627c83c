# Key names with one hash crashed every replica

**Found by** an independent tester (a model).

**Symptom.** After 14,000 valid updates to chosen names, every replica allocated until it aborted, and again on each replay of its log.

**Cause.** The index took its tag from XXH3 of the name, seeded with the cluster ID, which is public. `Index::insert_entry` splits a
segment until it has under 13,312 entries. Equal tags never separate, so the directory doubled forever.

**Fix.** The tag comes from a second hash, foldhash, with a secret seed that each process draws. Tags are neither stored nor sent, so
a log that holds such a batch now replays. The public hash stays, because cold files, shards and cursors depend on it.

Two other uses of the public hash could be broken by chosen names:

- `RequestOrder` identified a key by its hash, and so mixed up the fills of two rounds. It now uses the name.
- A feed's `Location` had 22 bits for the keys of one partition. It now has 38.

**Cost.** One more hash for each key lookup, and about 6 bytes for each key with an event. No format changes. Cold keys with one hash
still share a block, so reading one of them reads all.

**Tests.** `security/colliding_key_names_crash_every_replica`, `names_with_equal_public_hashes_have_distinct_tags`,
`request_that_closes_a_round_blocks_no_other_key_with_the_same_hash` and `location_holds_the_largest_key_index_of_a_single_partition`.
