# Empty directories started a region again once a founder was removed

- **Found by** an independent tester (a model).
- **Symptom:** after the replacement of a founder, all replicas started with an empty `data/`. They became ready without `bootstrap`,
  and a round that was final as `ada` became final as `bob`.
- **Cause:** the join catalog marked a holder of the genesis stream as removed, so its `Close` took a forced ballot, which needed no permit.
- **Fix:** `may_close_genesis` requires a permit of the proposer of any ballot. The acceptors of a forced one still need none, since
  they are all members of the cluster. Two cases are exempt:
  - The region has no members. That `Close` has no successor, and seals wait for it.
  - The proposer has applied an update of the region. That proves a start, whose `Close` was lost with two failure groups.

  If every founder of an unstarted region is removed, `replica add` gives permits to their replacements.
- **Cost:** `declare-destroyed` of a founder no longer starts a new region. It needs `bootstrap` like any other.
- **Tests:** `tests/faults/membership/removed_initial_member_restarts_region.py`, and
  `empty_disks_do_not_force_the_start_of_a_region_with_a_removed_initial_member` in `tools/simulator/src/scripted/history.rs`.
