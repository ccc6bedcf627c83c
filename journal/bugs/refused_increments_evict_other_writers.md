# Refused increments evicted other writers

**Found by** an independent tester (a model).

**Symptom.** Increments that a closing keyspace refused made one Python client evict every other writer of its region.

**Cause.** `UpdateItem.record_result` retired the writer on every `REFUSED`, whatever its reason, so each retry registered a new one. The
Rust client did the same.

**Fix.** In both clients, a failure that concerns the key, its keyspace or the admission of sealable updates retires only a writer that is 30 s
old. They recognize it by the start of its message, since an error has no other detail, and releases must agree on the codes.

**Cost.** If only the owner of a writer is not admitted, a client can keep that writer for up to 30 s. Its retries go to other replicas meanwhile.

**Tests.** `counters/refused_increments_evict_other_writers`, `refusal_of_a_key_takes_no_new_writer`, `test_failure_of_a_key_retires_no_new_writer`.
