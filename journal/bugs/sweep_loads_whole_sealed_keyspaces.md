# A new group loaded whole sealed keyspaces

**Found by** an independent tester (a model).

**Symptom.** After a trigger was added with `--backfill` to six evicted seasons, every store stayed at 55 MiB under a limit of 16.

**Cause.** The [eviction of sealed keyspaces](sealed_keyspace_never_leaves_memory.md) gave an open key no stub, so it stayed whole until its events
were acknowledged. A sweep is paced by the number of its events.

**Fix.** Such a key keeps the stub of a closed one, without a close timestamp. Only an incomplete round has none, and its only possible event is
`disputed`.

**Tests.** `cold/sweep_loads_whole_sealed_keyspaces` and `open_key_of_a_sealed_keyspace_keeps_only_a_stub_for_its_pending_event`.
