# A cluster of one region that had lost two machines accepted no replay

**Found by** the project itself, as a known issue without a script.

**Symptom.** The last replica refused the replay, and `replica add` waited for `accept-loss`. Closed keys thus became final without the lost updates.

**Cause.** A region with one failure group cannot put an update on two disks, and an unaccepted loss held the finality of the catalog too.

**Fix.** `replica add` to such a region first fills a second key for each lost stream. Once that is final, the hold ends for the catalog keyspace alone, whose keys are never reopened.
Every other key stays pending, and accepts the replay as soon as the new members run.

**Rejected.** Accepting replays on one disk would acknowledge updates with a single copy. Reopening keys after the acceptance would change final values.

**Cost.** It needs wire version 5. After such an addition, other catalog changes become final before `accept-loss` too. `schema seal`, the copy of a move and the votes of the new members still wait for it.

**Tests.** `recovery/single_region_accepts_no_replay`, `region_with_one_failure_group_gets_members_and_a_replay_before_the_loss_is_accepted`.
