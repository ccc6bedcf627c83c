# An activation during a schema change keeps removed replicas as voters (open)

**Found by** an independent tester (a model).

**Symptom.** As [activation_counts_removed_voters](activation_counts_removed_voters.md), if `activate-version 5` arrives while a
catalog proposal is undecided. One crash before the ordinary voter change ends then leaves two of three replicas a minority.

**Cause.** `submit_request` takes the list of removed replicas only if no proposal is undecided. Otherwise the activation has no
`DropInitialVoters`.

**Fix.** None has been tried. `plan_step` could take the list just before it requests the first reports.

**Tests.** `hang/activation_during_schema_change_counts_removed_voters`, which is expected to fail.
