# The peers of a slow replica sometimes refuse urgent updates

- **Found by** `repair/slow_replica_refuses_no_urgent_update`, first on an overloaded machine.
- **Symptom:** 4,000 to 101,000 of 5 million updates got `backlogged`. The replicas converged.
- **Wrong guess:** that only the overloaded machine caused it. It also failed in one of three concurrent runs at `7cc1a4fc` with no other load, and in
  two of six at `7c6690c4`, which lacks the bulk window.
- **Cause:** unknown. By reading, `check_joins` refuses urgent updates only while the replica's own inbox counts as backlogged.
- **Fix:** none yet. The script is unchanged, and is now an expected failure.
