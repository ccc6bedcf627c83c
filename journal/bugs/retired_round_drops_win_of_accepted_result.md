# A retirement between two attempts drops the win of an accepted result

**Found by** an independent tester (a model), in the fix of [`rejected_result_counts_as_win`](rejected_result_counts_as_win.md). It is open.

**Symptom.** A round accepts a result, the connector is killed before the win, and the round's keyspace is retired. The message
becomes a dead letter, and the win does not count.

**Cause.** Each attempt starts at the fills, and stops at `RETIRED`. The retirement deletes the only record of the round's answer.

**Failed attempt.** `RETIRED` stopped the other updates only in a message's first attempt, or if the instance had seen a round reject the
message. NATS counts the deliveries, and the metadata of Kafka's committed offsets recorded the attempts. But a redelivery does not prove
that a fill was accepted, so [a late result got a prize](late_result_counts_after_retirement.md). A dead letter keeps the message, and a
prize cannot be recalled, so the attempt was reverted.

**What remains.** A durable record of each accepted fill would narrow the window, but not close it. After a crash between a fill and
its reply, an accepted and a rejected result look the same. The dead letter's reason says that the other updates have not been applied.

**Test.** `connectors/retired_round_drops_win_of_accepted_result`, which is expected to fail.
