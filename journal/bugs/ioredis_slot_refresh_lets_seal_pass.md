# A refresh of the slots in ioredis lets a `SEAL` pass

**Found by** a tester (a model), in the fix of [`ioredis_seal_passes_earlier_updates`](ioredis_seal_passes_earlier_updates.md). It is open, and no fix was attempted.

**Cause.** The master in `CLUSTER SLOTS` depends on the replica that answers, so a refresh moves a key to another connection.

**Test.** `ioredis_slot_refresh_lets_seal_pass`, which is expected to fail.
