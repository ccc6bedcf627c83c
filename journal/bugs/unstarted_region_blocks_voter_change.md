# No voters changed while an added region had not started

- **Found by** an independent tester (a model), as a regression of [voter changes](add_in_partition_makes_two_majorities.md).
- **Symptom:** a region was added and not started, and a replica of another region was replaced. The replacement got no vote, so one
  more crash left two of three members a minority.
- **Cause:** the coordinator proposed nothing while it reached no member of some region. The catalog needs only the regions with counted
  streams, and does not need the coordinator's own links to them.
- **Fix:** it proposes regardless of other regions.
- **Cost:** during a partition between regions, the proposal is a pending key until the heal. `replica remove` then waits 3.5 s for it.
- **Tests:** `tests/faults/membership/unstarted_region_blocks_voter_change.py`, and `voters_change_while_an_added_region_has_not_started` in
  `tools/simulator/src/scripted/member_changes.rs`.
