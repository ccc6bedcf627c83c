# A retirement between two attempts dropped the win of an accepted result

**Found by** an independent tester (a model), in the fix of [`rejected_result_counts_as_win`](rejected_result_counts_as_win.md).

**Symptom.** A round accepted a result, the connector was killed before the win, and the round's keyspace was retired. The win
never counted.

**Cause.** Each attempt starts at the fills, and stopped at `RETIRED`.

**Fix.** `RETIRED` stops the other updates only in a message's first attempt, or if this instance has seen a round reject the
message. NATS counts the deliveries. For Kafka, the instance knows its own retries. The message becomes a dead letter in each
case.

**What remains.** The retirement deletes the only record of the round's answer. After a crash between a fill and its reply, an
accepted and a rejected result therefore look the same. Kafka does not even record the attempt, so after a crash its message is a
dead letter without a win, as before. An exact rule needs a durable record for each message before its fill, which was not built.

**Cost.** A result that contradicts its round counts as a win if the round's keyspace is retired, and the message is delivered
again before this instance has seen it rejected. In release 0.4.0, every such result counted.

**Tests.** `connectors/retired_round_drops_win_of_accepted_result`, `connectors/rejected_result_counts_as_win`,
`test_first_attempt_after_the_retirement_of_its_round_is_no_win`.
