# A key layout disables the ban of a name in a hash tag

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** `bans:eve` covers `quests_01:09/{eve}` without a layout. With the layout `quests_{month}:{day}/{player}` of the manual, the prize is
paid.

**Cause.** `BanKeyTemplate::list_candidates` in `crates/connect/src/sink/ban_keys.rs` renders only the literal result of `find_player`, and does not
call `list_interpretations` for it.

**Fix.** If the key's hash tag is inside `{player}`, that part gets the same interpretations as a name without a layout.

**Cost.** As without a layout, a ban of `ada` also covers a player named `{clan}ada`, and `{ada}:solo` has two candidates.

**Test.** `connectors/key_layout_ignores_ban_of_tagged_player`.
