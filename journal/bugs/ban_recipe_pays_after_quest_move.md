# The recipe `is_payable` pays a banned player after a quest keyspace is moved

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** After a move to `quests_2027_01_v2` or `quests_2027-01-31_v2`, the recipe returns True for a banned player. In the second, all players
share the verdict of the empty name.

**Cause.** `is_payable` in `docs/data-modelling.md` derives the form of the key from the number of underscores in the name of its keyspace.

**Fix.** The recipe matches the start of the name, `quests_YYYY_MM`, which a suffix does not change. An event names no trigger, so a destination
with another prefix needs a change of the recipe, as it does of the code that builds the keys.

**Cost.** None.

**Test.** `clients/ban_recipe_pays_after_quest_move`.
