# A key layout disables the ban of a name in a hash tag

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** `bans:eve` covers `quests_01:09/{eve}` without a layout. With the layout `quests_{month}:{day}/{player}` of the manual, the prize is
paid.

**Cause.** `BanKeyTemplate::list_candidates` in `crates/connect/src/sink/ban_keys.rs` renders only the literal result of `find_player`, and does not
call `list_interpretations` for it.

**Test.** `connectors/key_layout_ignores_ban_of_tagged_player`.
