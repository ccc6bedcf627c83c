# A ban did not cover a key such as `wins:{ada}:solo`

**Found by** the project's own review.

**Symptom.** The banned `ada` was paid for `wins:{ada}:solo`.

**Cause.** The sink removed the tag, and read the ban of the rest, `:solo`.

**Fix.** A tag that colons separate from the rest is read as the player too. If it is the keyspace's `hash_tag`, the rest is the
player instead.

**Cost.** Such an event reads up to two more bans. In `wins:{cup}:ada` without the setting `hash_tag`, `cup` was taken for the
player. That is [fixed](ban_misses_player_after_hash_tag.md).

**Tests.** `test_ban_covers_a_hash_tag_that_colons_separate`, `lists_each_reading_of_the_players_name`.
