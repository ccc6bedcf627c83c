# A result that arrived after the retirement of its round counted as a win

**Found by** an independent tester (a model), in the fix of [`retired_round_drops_win_of_accepted_result`](retired_round_drops_win_of_accepted_result.md).

**Symptom.** A round was final with ada, and its keyspace was retired. A contradicting result for bob was published afterwards. It became
a dead letter, but bob got a win and a prize. It suffices that the keyspace had been moved before its retirement, or that the replicas
restart during the first attempt. Commit `8a6bb5bc` counted no win.

**Cause.** `Ingester::may_have_accepted_fills` was true for every redelivery that this instance had not seen rejected. That included
messages whose earlier attempts were refused or redirected by a move, so that no fill can have had an effect.

**Fix.** The earlier fix is reverted, with its Kafka metadata. A fill that gets `RETIRED` always stops the message's other updates, and the
dead letter's reason says so.

**Cost.** The earlier bug is open again.

**Tests.** `connectors/late_result_counts_after_retirement`, `test_first_attempt_after_the_retirement_of_its_round_is_no_win`.
