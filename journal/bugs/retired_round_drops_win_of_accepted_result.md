# A retirement between two attempts dropped the win of an accepted result

**Found by** an independent tester (a model), in the fix of [`rejected_result_counts_as_win`](rejected_result_counts_as_win.md).

**Symptom.** A round accepted a result, the connector was killed before the win, and the round's keyspace was retired. The win
never counted.

**Cause.** Each attempt starts at the fills, and stopped at `RETIRED`.

**Fix.** `RETIRED` stops the other updates only in a message's first attempt, or if this instance has seen a round reject the
message. The message becomes a dead letter in each case. NATS counts the deliveries. For Kafka, the metadata of each committed
offset tells the next consumer which messages have had an attempt.

**What remains.** The retirement deletes the only record of the round's answer. After a crash between a fill and its reply, an
accepted and a rejected result therefore look the same. Kafka's metadata is committed every 250 ms, so an earlier crash still
leaves a dead letter without a win. An exact rule needs a durable record for each message before its fill, which was not built.

**Cost.** A result that contradicts its round counts as a win if the round's keyspace is retired, and the message is delivered
again before this instance has seen it rejected. In release 0.4.0, every such result counted. The first messages of a Kafka
partition wait for its metadata, for about 250 ms.

**Tests.** `connectors/retired_round_drops_win_of_accepted_result`, `connectors/rejected_result_counts_as_win`,
`test_win_of_an_accepted_result_counts_after_a_crash_and_a_retirement`,
`test_first_attempt_after_the_retirement_of_its_round_is_no_win`.
