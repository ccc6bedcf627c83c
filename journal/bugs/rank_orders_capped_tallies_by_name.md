# Tallies at their cap were ranked by name

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** In a `map(tally(3))`, `RANK` put ada with 3 wins before bob with 9. `FINAL` listed them in that order too, also inside a record or another map.

**Cause.** A tally drops the events beyond its cap. The rule for equal scores was applied to scores that are only lower bounds.

**Fix.** `RANK` of a member that shares the cap gets `WRONGTYPE`. The only member at the cap has rank 1, and those below it have exact ranks. `FINAL` of a value
with such a tie gets the same error, unless it has the option `UNRANKED`. The history checker rejects both old answers.

| Other option | Why not |
|---|---|
| Give the tied members one rank | A payer of rank 1 would pay them all. |
| List every capped map in byte order, and refuse every `RANK` | A program whose cap is never reached would silently pay the first name. |
| Refuse only `RANK` | The tournament example, like most clients, takes its leaderboard from the order of `FINAL`. With `COUNT 1`, the tie is not even visible. |
| Refuse `FINAL` without an option | A map of quests, in which most members reach the cap, could not be listed. |
| Reply `NEVER` or `CONFLICT` | The libraries return those as values, and `NEVER` means that the member is absent. |

**Cost.** A program that lists such a map must add the option. `FINAL` of a capped map of up to 16 members sorts it twice.

**Tests.** `queries/rank_orders_capped_tallies_by_name`, the conformance steps "tallies at their cap", and `rejects_ranks_of_several_tallies_at_their_cap`.
