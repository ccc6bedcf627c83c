# A merged Rust update gives other sessions the token of the other side

**Found by** a tester (a model), in the fix of [`rust_failover_splits_other_sessions`](rust_failover_splits_other_sessions.md). It is open, and no fix was attempted.

**Cause.** Each caller of a merged request gets the join of the tokens of all its attempts.

**Test.** `rust_merged_update_splits_other_sessions`, which is expected to fail.
