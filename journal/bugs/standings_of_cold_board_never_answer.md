# Urgent eviction discarded the standings of a loaded leaderboard

**Found by** an independent tester (a model).

**Symptom.** With the store at 65% of its limit, none of 23 requests for the top scores of a cold board got an answer.

**Cause, fix and cost.** Those of [the same bug above the threshold](cold_standings_never_answer.md). Here the load itself made eviction urgent.

**Tests.** `cold/standings_of_cold_board_never_answer`, and those of that fix.
