# A loss during the rekeying of old tallies blocks their replay

**Found by** a tester (a model), in the fix of [`chosen_event_ids_collide_in_old_keyspace`](chosen_event_ids_collide_in_old_keyspace.md). It is open, and no fix was built.

**Cause.** `FinishRekeying` is a catalog change, and none becomes final under `logs_lost`. The replay could use XXH3, but only while no proposal with an earlier frontier can take effect,
as with `FinishSeal`. The fix stays, because the earlier bug needed no fault, and this one needs a lost region within about a second of one command.

**Test.** `upgrade/interrupted_rekeying_refuses_replay`, which is expected to fail.
