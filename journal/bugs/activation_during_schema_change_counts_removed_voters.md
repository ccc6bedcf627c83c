# An activation during a schema change kept removed replicas as voters

**Found by** an independent tester (a model).

**Symptom.** As [activation_counts_removed_voters](activation_counts_removed_voters.md), if `activate-version 5` arrived while a
catalog proposal was undecided. One crash before the ordinary voter change ended then left two of three replicas a minority.

**Cause.** `submit_request` took the list of removed replicas only if no proposal was undecided. Otherwise the activation had no
`DropInitialVoters`.

**Fix.** `VersionActivation::plan_step` takes the list just before it requests the first reports, and keeps it for a repeated request
once every member has confirmed it.

**Cost.** None.

**Tests.** `upgrade/activation_during_schema_change_counts_removed_voters`.
