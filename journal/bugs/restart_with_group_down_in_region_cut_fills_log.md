# One crash stopped updates, with a group down during a region cut

- **Found by** an independent tester (a model), in release 0.4.0. The simulator had shown the same hang for a graceful restart directly after the group's failure.
- **Symptom:** four of six replicas ran in two failure groups, and refused every update with `log_full`.
- **Cause:** a restarted voter must catch up with a majority of its peers, and those had half of the votes and lost the tie. A [new tie loser](../tie-loser.md) takes
  two catalog changes, which need seconds and every region.
- **Fix (wire version 7):** the danger is a tie that the voter's earlier process won together with the unreachable voters. A voter that sees this situation now stores a
  *pledge* that its checkpoints count only in strict majorities, and gives it to the reachable members of the other failure groups
  (`crates/replica/src/membership/tie_pledges.rs`). A successor that gets it back from all of them needs only half of the votes. A graceful stop waits up to 1 s for that.
  One of those witnesses releases the voter, once its peers are a majority again or the region needs it for a tie.
- **Rejected:** deciding voter changes within the region. That is a second consensus, which must be ordered against the member changes in the catalog.
- **Failed attempt:** pledging at once after a single failure. `addition_in_a_partition_makes_no_second_majority` then lost a tie that it had always won, so that case waits 10 s, like the tie loser.
- **Cost:** three messages and the file `tie_pledge`. A pledged voter that loses all of its witnesses wins no tie until one returns, as after a change of the tie loser.
- **Limits:** a crash before the pledge is stored, within about 0.3 s after the group's failure is detected, still loses the tie.
  [No fix exists](restart_with_replica_down_fills_log.md) for simultaneous crashes. While no tie loser can be set, so does the simultaneous crash of a voter and one of its witnesses.
  - The first limit cannot be removed. A voter that crashes before it has told anyone of a pledge looks to its peers like one that has won a tie with the unreachable group, and returned with an old disk.
    A pledge in advance would lose the ties that the opposite failure needs.
  - The second could be, if witnesses stored pledges on disk, and a successor counted such a pledge only together with its own file. That changes the storage model, and has not been built.
  - `logs_are_truncated_after_a_crash_that_precedes_the_pledge` and `logs_are_truncated_after_the_simultaneous_crash_of_a_voter_and_its_witness` show them, and are expected to fail.
- **Tests:** the script of this name, `logs_are_truncated_after_a_group_restart_that_directly_follows_the_failure_of_the_first_voter`, `scripted/tie_pledges.rs`, and the storage
  model's `pledged_voter_makes_no_second_majority_after_a_disk_loss` with two mutants.
