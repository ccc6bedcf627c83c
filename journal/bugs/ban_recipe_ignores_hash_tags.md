# The recipe for bans ignored hash tags

**Found by** reading the recipe during the fix of [`brace_in_name_escapes_ban`](brace_in_name_escapes_ban.md).

**Symptom.** After `ban_player(b"eve")`, `is_payable` returned true for `wins:{eve}`, the key that the manual advises for shards.

**Cause.** The key of the verdict kept the tag.

**Fix.** Both functions remove the constant tag and all braces from the name.

**Cost.** Names that differ only in braces share a verdict.

**Tests.** `test_recipe_withholds_the_prize_after_every_acknowledged_ban` in `clients/interop/test_documented_commands.py`.
