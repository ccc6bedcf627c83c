# The ban recipe raised an error for the quests of rotated keyspaces

**Found by** an independent tester (a model).

**Symptom.** `is_payable` built the key `verdicts:` for `quests_2027-01-31:ada`.

**Cause.** It expected `DAY/PLAYER` in every keyspace with the prefix `quests_`.

**Fix.** It expects that only in the monthly keyspaces of its own recipe.

**Tests.** `clients/ban_recipe_fails_for_rotated_quest`.
