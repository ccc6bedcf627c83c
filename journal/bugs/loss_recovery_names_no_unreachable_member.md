# The recovery from a lost region did not name the member that it waited for

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** With `us-4` down and region `ap` declared destroyed, `accept-loss` and `replica add` only said to repeat the request. `explain` listed the destroyed replicas.

**Cause.** A stream without holders is closed by all members, and no message knew which of them were missing.

**Fix.** Every catalog change that times out undecided, and `accept-loss`, names the unreachable members and the remedy. A change also says if it waits for `accept-loss`.
`explain` lists those members for a closed key.

**Tests.** `recovery/loss_recovery_names_no_unreachable_member`, which also follows the remedy.
