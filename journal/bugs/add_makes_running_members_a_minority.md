# Added replicas that had not started made the running ones a minority

- **Found by** an independent tester (a model).
- **Symptom:** after `replica add` of four replicas to a region of three, `/ready` failed everywhere, and updates were refused after 32 MiB.
- **Cause:** a member had a vote from `AddReplicas` on.
- **Fix and cost:** it gets one only once it is routable. See [add_in_partition_makes_two_majorities](add_in_partition_makes_two_majorities.md).
- **Tests:** `tests/faults/membership/add_makes_running_members_a_minority.py`, and `added_members_vote_only_once_they_run` in
  `tools/simulator/src/scripted/member_changes.rs`.
