# A failed event of a rekeyed tally blocked its `SEAL` forever

**Found by** a tester (a model), in the fix of `seal_guard_expires`.

**Cause.** The test for a settled update looked only for the XXH3 hash.

**Fix.** It selects the hash as validation does.

**Test.** `upgrade/rekeyed_tally_blocks_seal`.
