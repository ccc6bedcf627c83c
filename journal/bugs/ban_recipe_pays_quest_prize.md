# The documented ban recipe paid a banned player's quest prizes

**Found by** an independent tester (a model).

**Symptom.** `is_payable` returned true for `quests_2027_01:08/ada` after `ban_player(b"ada")`.

**Cause.** It took the key's whole name as the player, but the quest recipe names its keys `DAY/PLAYER`.

**Fix.** The recipe takes the player from a quest's key, and says that one slot decides all prizes of a player.

**Tests.** `clients/ban_recipe_pays_quest_prize`.
