# A minority that lacks the proposal of a race ignores the tokens of its finishers

**Found by** the project itself, as a limit of [an earlier fix](region_without_new_race_reorders_finishers.md). An independent tester (a model) wrote its script. The bug is open.

**Symptom.** Two of six replicas were cut off, and the other four added a race. One session finished a key at the four, and then 20 more at the two
alternately. After the heal, 9 or 10 of the 20 pairs were inverted. In one run that sent all 20 to the same replica, none was.

**Cause.** The minority has neither the race nor its proposal, so it acknowledges each finisher without a claim. The majority logs the claims as it applies the
two streams after the heal, and no token orders that.

**Proposed fixes, untried.** The minority can see that the token's catalog is newer than any proposal that it has, so a fix exists.

| Option | Cost |
|---|---|
| Refuse the updates of such a session | After any change of the schema or the members, a session that has used the majority can write nothing at the minority. |
| Add to the token the version of the last catalog that added a race, and refuse only if that is unknown | A new token format. The same refusals follow only a new race. |

**Tests.** `races/minority_without_new_race_reorders_finishers`, which is expected to fail.
