# An orphaned transaction blocks a prize

**Found by** a tester (a model), in the fix of [`retry_confirms_unreplicated_row`](retry_confirms_unreplicated_row.md). It is open, and no fix was attempted.

**Cause.** Nothing limits an idle transaction, which keeps its advisory lock.

**Test.** `orphaned_transaction_blocks_ledger`, which is expected to fail.
