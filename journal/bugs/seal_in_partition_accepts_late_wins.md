# A keyspace seal in a partition accepted wins until the heal

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** With a region cut off, `schema seal` replied `UNKNOWN`. Every region went on counting wins, although the manual said that they are refused.

**Cause.** Refusals began once `BeginSeal` was final, which needs every region.

**Fix.** From wire version 6 on, the command first records a request in a catalog key of its own, which needs no decision. A replica refuses changes to the keyspace from its first timer
after it has applied that, and the first member begins the seal of any request that is left. Requests are suspended after a loss, since the lost updates must be replayed before
`accept-loss`. A refusal changes no state, so no safety rule depends on it.

| Other option | Why not |
|---|---|
| Refuse updates while `BeginSeal` is the only proposal | This was the first fix. A tester sealed a keyspace on each side: the proposals conflicted at the heal, and both keyspaces reopened. A second proposal on one side was not even logged. |
| Refuse the command while a region is unreachable | The reply would be definite. But every region would count late wins, until an operator repeats the command. |
| Discard the late wins of the other side at the heal | They were acknowledged, and thresholds may have answered yes. |

**What has no fix.** A cut-off region receives the same messages whether or not the command was run, and must accept updates if it was not. The error therefore tells the operator to stop its clients.

**Cost.** The validation of an update tests one more flag of its keyspace. During a replay, late wins are accepted too. A seal takes one more commit. If a concurrent move completes, its destination is open, and the command fails.

**Tests.** `schema/seal_in_partition_accepts_late_wins` and `schema/concurrent_change_reopens_sealing_keyspace`.
