# A shard from a fallback backup cannot follow the others past a retired keyspace

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** After `restore --fallback-backup`, the repeated `schema apply` is rejected, also with `--shard`, if another shard has since retired a
keyspace of the file. A period that the others have created and retired stays unknown in that shard after `schema rotate`, so its late matches get
`ERR` instead of `RETIRED`.

**Cause.** `change_schema` in `crates/latchdb/src/schema_change.rs` lets any rejection block every shard, and `copy_missing_keyspace` skips a name
that any shard has retired.

**Fix.** While a restored shard that awaits `accept-loss` has not retired a keyspace of the file, `schema apply` omits that keyspace for the shards that
have. At any other time, a retired name is still an error. `schema rotate` creates an expired period in a shard that has never had it, and retires it in the same run.

**Cost.** Between those two changes, that shard accepts updates to the period, as for any period that a rotation has missed.

**Test.** `shards/fallback_shard_lacks_retired_names`.
