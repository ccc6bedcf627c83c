# The activation of wire version 5 counted removed replicas as voters

- **Found by** an independent tester (a model), as a regression of [voter changes](add_in_partition_makes_two_majorities.md).
- **Symptom:** in a cluster whose release 0.2.0 had replaced a replica, one crash just after `activate-version 5` left two of three replicas a minority.
- **Cause:** the catalog does not know of removals, so the first voters were all replicas ever added. The voter change that corrects this takes two
  checkpoints, and needs a majority of those voters.
- **Fix:** the members' reports for the activation now confirm that they have logged the removals. The request then follows it with `DropInitialVoters`, and
  succeeds only after that. No handover is needed: version 4 already formed its majorities without those replicas.
- **Rejected:** carrying the removals in the activation itself. Every release must be able to decode that change.
- **Cost:** one catalog variant. If the replica that is asked crashes between the two changes, the ordinary voter change does the work, as before.
- **Tests:** `upgrade/activation_counts_removed_voters`.
