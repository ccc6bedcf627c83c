# Three large failed fills made a connection forget the first

**Found by** a tester (a model), in the fix of `seal_guard_expires`.

**Cause.** Failures were limited by their bytes alone.

**Fix.** The last 16 are always kept. Beyond the limit, a `SEAL` can still pass an old failure, as the manual says.

**Test.** `ordering/large_failed_fills_let_seal_pass`.
