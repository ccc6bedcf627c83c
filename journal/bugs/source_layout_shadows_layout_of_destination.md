# The layout of a move's source overrides the layout of its destination

**Found by** an independent tester (a model), at `ca4a6120`.

**Symptom.** With the layouts `wins:{player}` and `wins_v2:{day}/{player}`, in that order, a sink pays `wins_v2:09/eve` after a move of `wins` to
`wins_v2`, although `eve` is banned. Without the move, the same configuration withholds that prize.

**Cause.** `BanKeyTemplate::list_candidates` in `crates/connect/src/sink/ban_keys.rs` tries each layout with all previous names of the keyspace
before the next layout. The first layout matches, so the sink reads only `bans:09/eve`. Layouts that disagree about the player are not treated as ambiguous.

**Test.** `connectors/source_layout_shadows_layout_of_destination`.
