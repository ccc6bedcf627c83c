# A late or repeated `SEAL` omitted an unknown increment

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A `SEAL` that was sent 6 s after the error of an increment, or repeated after its refusal, closed the key without that increment.

**Cause.** A connection forgot a failure after 5 s or one refusal, because a pool may send the retry on another connection.

**Fix.** The connection keeps the failed update, and passes it to the replica with each `SEAL` of its key. The replica refuses that `SEAL` until its
state contains the update, the key is final, or the update is invalid. Those refusals no longer close the connection after 3 s, since a client would
then reconnect and lose the barrier.

**Rejected.** Sending the failed update again would apply one that was refused. Refusing every `SEAL` once the memory is full would block a pool's
connections for good after one overload, so failures beyond 128 KiB are forgotten once they are 5 s old.

**Wrong at first.** The first version asked the state for every `SEAL`. An unknown fill that had been committed later then let its `SEAL` pass, which
`refused_duplicate_fill_lets_seal_pass` forbids. The first `SEAL` within 5 s is therefore still refused unconditionally.

**Cost.** A client that abandons an update must seal its key on another connection. Two kinds of failure still block only one `SEAL`: an expired
increment is replaced by one with another dot, and a client that retries in order retries the successors of a failed `SEAL` only after it.

**Tests.** `ordering/seal_guard_expires`, `seal_and_its_successors_run_only_once_the_failed_update_is_settled`,
`only_the_oldest_failures_beyond_the_size_limit_are_forgotten`.
