# A move waited while the first member was outside its region's majority

- **Found** by a review of the code (a model).
- **Symptom:** the first member and another were cut off from their region, but reached a second one. Seals finished, and a move did not.
- **Cause:** only the first member copied the keys, and it can neither copy nor propose without an admitted stream.
- **Fix:** the substitute that finishes seals copies the keys too. A second copy changes nothing, as after a restart.
- **Cost:** both may copy, if the partition changes during the move.
- **Test:** `move_finishes_while_the_first_member_is_reachable_only_through_another_region`.
