# A sink with key layouts pays a banned player after a move

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** With `ban_key = "bans:{name}"` and the layout `wins:{day}/{player}`, the sink pays `wins_v2:09/eve` after a move, although `eve` is
banned. `/health` stays 200. Before `4b72e26e`, the configuration for such keys was `{suffix}`, which withheld that prize.

**Cause.** `BanKeyTemplate::list_candidates` in `crates/connect/src/sink/ban_keys.rs` matches layouts against the current keyspace name. A key that
matches no layout silently gets its whole name as the player, so the sink reads `bans:09/eve`.

**Test.** `connectors/key_layout_pays_banned_player_after_move`.
