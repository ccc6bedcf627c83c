# A minority that lacks the proposal of a race ignores the tokens of its finishers

**Found by** the project itself, as a limit of [an earlier fix](region_without_new_race_reorders_finishers.md). An independent tester (a model) wrote its script.

**Symptom.** Two of six replicas were cut off, and the other four added a race. One session finished a key at the four, and then 20 more at the two
alternately. After the heal, 9 or 10 of the 20 pairs were inverted. In one run that sent all 20 to the same replica, none was.

**Cause.** The minority has neither the race nor its proposal, so it acknowledges each finisher without a claim. The majority logs the claims as it applies the
two streams after the heal, and no token orders that.

**Fix.** A catalog version of which the origin has no proposal may add a race to any keyspace, so it refuses the new updates of a session
whose token has such a version. That session cannot read there either. Tokens now omit trailing changes of the voters, because a partition causes those by
itself. The refusal therefore needs an operator's change during the partition, and a session that moves from the majority to the minority.

| Rejected option | Reason |
|---|---|
| Refuse after any newer catalog version | A tie loser is named 1 s after a cut, so most partitions would refuse such sessions. |
| A token field with the version of the last new race | The libraries of 0.3.0 parse and join tokens, and would reject it. |
| That version as the position of a reserved stream | Every token grows by 9 bytes, and every user of a frontier needs an exception. |

**Tests.** `races/minority_without_new_race_reorders_finishers`, `minority_without_the_proposal_of_a_race_refuses_only_the_sessions_that_know_it`.
