# A sink with key layouts pays a banned player after a move

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** With `ban_key = "bans:{name}"` and the layout `wins:{day}/{player}`, the sink pays `wins_v2:09/eve` after a move, although `eve` is
banned. `/health` stays 200. Before `4b72e26e`, the configuration for such keys was `{suffix}`, which withheld that prize.

**Cause.** `BanKeyTemplate::list_candidates` in `crates/connect/src/sink/ban_keys.rs` matches layouts against the current keyspace name. A key that
matches no layout silently gets its whole name as the player, so the sink reads `bans:09/eve`.

**Fix.** Each layout is also matched against the key under the previous names of its keyspace, which the text of the schema lists. All names are tried
before the next layout, so a final `{keyspace}:{player}` does not take over after a move.

**Cost.** Replicas of release 0.4.0 do not list their moves, so until their upgrade a layout must match the current name.

**Test.** `connectors/key_layout_pays_banned_player_after_move`.
