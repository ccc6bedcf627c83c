# `replica remove` took any catalog proposal for stuck seals

- **Found by** an independent tester (a model), as a regression of [voter changes](add_in_partition_makes_two_majorities.md).
- **Symptom:** during other schema changes, the command returned before the remaining replicas had taken over the vote. One crash then left them a minority.
- **Cause:** it gave up the wait if some proposal was undecided at the instant of the request's timeout.
- **Fix:** one catalog version must have been undecided for 3 s, and the output then says that the wait was skipped.
- **Second cause:** the script then timed out, because an unbroken series of schema changes in a distant region voided every proposal of the voter change.
  While a removed replica has a vote, `schema apply` now starts 1 s late.
- **Tests:** `removal_waits_for_the_voter_change_during_a_series_of_schema_changes` in the simulator. It lets a request time out during the
  voter change, stops a replica as soon as the removal returns, and fails under the mutation `any_proposal_ends_the_wait_for_voters`. The script that found it holds too, but needs a quiet machine.
