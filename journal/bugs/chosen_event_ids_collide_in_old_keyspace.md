# Two chosen event IDs counted once in a keyspace from release 0.2.0

**Found by** its developers, as the part of [an earlier bug](chosen_event_ids_count_once.md) that stayed open.

**Cause.** Such a keyspace kept XXH3. An origin that used the keyed hash for an unknown ID would count it twice if another origin had logged it with XXH3.

**Fix.** That argument holds only while XXH3 events are in flight. The activation of wire version 7 now stops new events in those keyspaces. The first member runs the barrier
of a keyspace seal, and proposes `FinishRekeying` with its frontier. An origin that has applied that frontier has every XXH3 event there will ever be. It uses the XXH3 hash
if the tally has it, and the keyed one otherwise. A restore needs no barrier.

Storing both hashes of each new event would need no pause, but a second tally type in every format, and 8 more bytes for each event forever.

**Cost.** Only for those keyspaces: one pause of a few round trips, which lasts as long as a member is unreachable at that moment, and a load for each event of a cold tally.
Neither was measured. The rule has no model of its own: the barrier is that of `keyspace_seal.rs`.

**Limit.** A chosen ID can collide with an XXH3 event of the same tally. That is indistinguishable from a redelivery of this event.

**Tests.** `upgrade/chosen_event_ids_collide_in_old_keyspace`, `upgrade/rekeying_counts_each_event_once`, `event_hashes.rs` in the store's tests, and a mutation.
The second script first sent both copies at once, and mostly held with that mutation: both regions apply the activation within 50 ms.
