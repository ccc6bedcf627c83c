# A retirement between two attempts drops the win of an accepted result

**Found by** an independent tester (a model), in the fix of [`rejected_result_counts_as_win`](rejected_result_counts_as_win.md).

**Symptom.** A round accepts a result, the connector is killed before the win, and the round's keyspace is retired. The message
becomes a dead letter, and the win does not count.

**Cause.** Each attempt starts at the fills, and stops at `RETIRED`. The retirement deletes the only record of the round's answer.

**Failed attempt.** `RETIRED` stopped the other updates only in a message's first attempt, or if the instance had seen a round reject the
message. NATS counts the deliveries, and the metadata of Kafka's committed offsets recorded the attempts. But a redelivery does not prove
that a fill was accepted, so [a late result got a prize](late_result_counts_after_retirement.md). A dead letter keeps the message, and a
prize cannot be recalled, so the attempt was reverted.

**Partial fix.** An instance that has seen the fills acknowledged [no longer sends them again](retry_after_retirement_drops_win.md).

**Why no connector can fix the rest.** Take a round with one slot, a message with bob's result, and another client that fills the slot with ada.

1. The connector writes whatever it likes, and sends the fill. The round accepts it, and is final with bob. The connector is killed before it
   reads the reply. The other client's fill gets `SEALED`.
2. The connector does the same, but the other client's fill arrives just before its own. The round is final with ada, and replies `SEALED`.
   The connector is killed before it reads that.

Then the keyspace is retired. The connector has seen the same in both executions, so the broker and every other key are the same: no update
depends on the outcome of one to another key. The round was the only difference, and it is deleted. The next instance thus acts alike in both, but
must count the win in the first and must not in the second. Sending the win first counts it in the second. So a connector can only choose the
error, and a dead letter can be repaired, while a prize cannot be recalled.

**Rejected.**

- A durable receipt after each acknowledged fill leaves this window open. It costs a commit and a permanent key for each message.
- A retirement that keeps a hash of each slot would close it, but its storage would grow forever, which retirement exists to prevent.
- A retirement that waits for the sources needs a lease that never expires, since a killed connector can return at any time. One connector that
  is removed for good would then block every retirement.

**Fix.** The cluster counts the win, by a [rule](../../docs/rules.md), and retires a keyspace only after its rules. A source that fills a slot can have no
other kind of update, so the stage of the fills and the partial fix are deleted.

**Test.** `connectors/retired_round_drops_win_of_accepted_result`.
