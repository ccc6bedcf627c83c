# A ban of `ada` did not cover `wins:{cup}:ada`

**Found by** the project, as the cost of [an earlier fix](ban_misses_hash_tag_before_colon.md).

**Symptom.** Without the setting `hash_tag`, the banned `ada` was paid, and a ban of `cup` withheld every prize.

**Cause.** The sink took the tag for the player, as it is in `wins:{ada}:solo`. The two keys have the same form.

**Fix.** The tag and the rest are both [candidates](slash_in_name_escapes_ban.md), and a verdict needs the same answer for both, or a layout.

**Cost.** One more read of a ban for such a key. Without a layout, a ban of `ada` leaves `wins:{ada}:solo` pending, and `/health` fails.

**Test.** `test_key_with_two_possible_players_gets_no_verdict_if_only_one_is_banned`.
