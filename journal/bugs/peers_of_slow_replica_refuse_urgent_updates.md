# The peers of a slow replica sometimes refused urgent updates

- **Found by** `repair/slow_replica_refuses_no_urgent_update`, first on an overloaded machine.
- **Symptom:** 4,000 to 101,000 of 5 million updates got `backlogged`. The replicas converged.
- **Wrong guess:** that only the overloaded machine caused it. It also failed in one of three concurrent runs at `7cc1a4fc` with no other load, and in
  two of six at `7c6690c4`, which lacks the bulk window. With three clusters on four cores, nine runs had no such refusal: the update queue shed the load.
- **Cause:** `is_inbox_backlogged` holds once a backlog has lasted 500 ms, whether it grows or shrinks, and it alone made a replica refuse urgent updates.
  In the one failing run whose logs were kept, the refusing peer had no slow turn, and the other peer's stream was closed during the load. So the probable
  trigger is a burst of batches that the slow mirror had held back.
- **Fix:** urgent updates are refused only while the number of applicable entries also grows, by the `GrowthMeter` that bulk sections already had.
- **Tests:** `urgent_updates_are_refused_only_while_their_backlog_grows` fails without the fix, and checks that a growing backlog still causes refusals.
  The unchanged script held in 24 runs of 24 on a busy machine. That alone is weak evidence, since only 1 of 19 runs failed there before the fix.
