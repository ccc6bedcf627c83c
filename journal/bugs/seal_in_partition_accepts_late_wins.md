# A keyspace seal in a partition accepted wins until the heal

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** With a region cut off, `schema seal` replied `UNKNOWN`. Every region went on counting wins, although the manual said that they are refused.

**Cause.** Refusals began once `BeginSeal` was final, which needs every region.

**Fix.** A replica refuses changes to the keyspace from its first timer after it has applied the proposal. It stops if a rival proposal appears, since both then fail. It also stops
after a loss: only `accept-loss` lets the proposal be decided, and the lost updates must be replayed before that. A refusal changes no state, so no safety rule depends on this.

| Other option | Why not |
|---|---|
| Refuse the command while a region is unreachable | The reply would be definite. But every region would count late wins, until an operator repeats the command. |
| Discard the late wins of the other side at the heal | They were acknowledged, and thresholds may have answered yes. |

**What has no fix.** A cut-off region receives the same messages whether or not the command was run, and must accept updates if it was not. The error therefore tells the operator to stop its clients.

**Cost.** The validation of an update tests one more flag of its keyspace. During a replay, late wins are accepted too.

**Tests.** `wrong/seal_in_partition_accepts_late_wins`.
