# The layout of a move's source overrides the layout of its destination

**Found by** an independent tester (a model), at `ca4a6120`.

**Symptom.** With the layouts `wins:{player}` and `wins_v2:{day}/{player}`, in that order, a sink pays `wins_v2:09/eve` after a move of `wins` to
`wins_v2`, although `eve` is banned. Without the move, the same configuration withholds that prize.

**Cause.** `BanKeyTemplate::list_candidates` in `crates/connect/src/sink/ban_keys.rs` tries each layout with all previous names of the keyspace
before the next layout. The first layout matches, so the sink reads only `bans:09/eve`. Layouts that disagree about the player are not treated as ambiguous.

**Fix.** If the first layout of any name and the first layout of the current name give different players, both are candidates. A ban of only one then
gives no verdict, and fails `/health`. Always preferring the current name was rejected: a general layout such as `{keyspace}:{player}` would hide the layout of the source.

**Cost.** With that order of layouts, a banned player's event waits until the operator lists the destination's layout first.

**Test.** `connectors/source_layout_shadows_layout_of_destination`.
