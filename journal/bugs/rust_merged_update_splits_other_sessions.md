# A merged Rust update gave other sessions the token of the other side

**Found by** a tester (a model), in the fix of [`rust_failover_splits_other_sessions`](rust_failover_splits_other_sessions.md).

**Symptom.** One update of a shared request failed over across a cut. The sessions of the others then got `LAGGING` until the heal.

**Cause.** Each caller of a merged request got the join of the tokens of all its attempts.

**Fix.** Each gets only the token of the reply that decided its own update, as in Python.

**Test.** `clients/rust_merged_update_splits_other_sessions`.
