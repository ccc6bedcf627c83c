# The keys of a sealed keyspace never left memory

**Found by** an independent tester (a model).

**Symptom.** After `schema seal` of a season that filled the store, none of its keys moved to disk, and the next season was refused.

**Cause.** Eviction selected only tallies and keys with a close timestamp. The seal of a keyspace gives its keys none.

**Fix.** An open key of a sealed keyspace leaves with its acknowledgements, once no group needs its events. Its record has no close timestamp, so its
digest and its outcome stay what they were: an incomplete round fires only `disputed`. A repair brings such keys
before the seal takes effect, so they also leave during one.

**Cost.** It needs wire version 5, since 0.2.0 would compute a wrong digest from these records. A `counter`, `max` or `min` keyspace that is not `sealable` keeps its numbers in the key table, which has no cold form: those stay.

**Rejected.** Giving the keys a close timestamp. That changes the digest, and a stub would then fire `sealed` for an incomplete round.

**Tests.** `cold/sealed_keyspace_never_leaves_memory`, and `sealed_keyspaces_leave_memory_and_keep_their_answers_events_and_digest`, which compares
random schedules with a store that evicts nothing.
