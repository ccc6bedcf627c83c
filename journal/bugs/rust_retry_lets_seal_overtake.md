# The Rust client's retry let a Seal overtake an update of its key

**Found by** an independent tester (a model).

**Symptom.** As in [python_retry_lets_seal_overtake](python_retry_lets_seal_overtake.md).

**Cause.** `Submission::is_sendable` tested each item alone.

**Fix.** `SealOrder` has the same rule as the Python client.

**Cost.** The same.

**Tests.** `clients/rust_retry_lets_seal_overtake`, and the two scripted tests named there.
