# A result that arrives after the retirement of its round counts as a win

**Found by** an independent tester (a model), in the fix of [`retired_round_drops_win_of_accepted_result`](retired_round_drops_win_of_accepted_result.md). It is open.

**Symptom.** A round was final with ada, and its keyspace was retired. A contradicting result for bob was published afterwards. It became
a dead letter, but bob got a win and a prize. It suffices that the keyspace had been moved before its retirement, or that the replicas
restart during the first attempt. Commit `8a6bb5bc` counted no win.

**Cause.** `Ingester::may_have_accepted_fills` is true for every redelivery that this instance has not seen rejected. That includes
messages whose earlier attempts were refused or redirected by a move, so that no fill can have had an effect.

**Test.** `connectors/late_result_counts_after_retirement`.
