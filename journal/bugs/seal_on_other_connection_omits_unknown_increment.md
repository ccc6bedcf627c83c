# A `SEAL` on another connection omits an unknown increment (a limit)

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** An `INCRBY` gets `UNKNOWN`. A `SEAL` of the same session on another connection gets `OK`, the retry gets `SEALED`, and the final value
lacks the increment. No acknowledged update is lost.

**Cause.** The [barrier of a failed update](seal_guard_expires.md) belongs to its connection.

**Why no fix exists.** Compare two executions. In the first, a client sends an increment to replica A, gets no reply because A or the link to it
fails, and sends a `SEAL` with its session token to replica B. In the second, it sends only that `SEAL`, and A fails in the same way.

1. The client has received nothing for the increment, so its token is the same in both.
2. A has sent nothing about it, so B and every other working replica receive the same messages in both.
3. In the second, the key must become final, because seals survive the failure of one replica.
4. So it becomes final in the first too, without the increment.

Only the client knows of the attempt, so only it can hold the `SEAL` back. Both libraries do so within a batch.

**Partial fixes, not built.** Each makes the script hold, and leaves the execution above.

- A barrier for each replica and key covers a pool with one address. But a client that abandons an update would then block every other client's `SEAL`
  at that replica, and a new connection would no longer help.
- A failure in the session token needs an error reply, and a client that passes tokens between its connections. Such a client can as well await the outcome.

**Tests.** `ordering/seal_on_other_connection_omits_unknown_increment`, which is expected to fail.
