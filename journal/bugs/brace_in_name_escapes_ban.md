# A brace in a name hides a player from a ban

**Found by** an independent tester (a model).

**Symptom.** After `MAX bans:{clan}eve 1`, the prize of `wins:{{clan}eve}` was paid. The template `wins:{{{winner}}}` gives that key.

**Cause.** `remove_hash_tag` in `crates/connect/src/sink/ban_keys.rs` ends the tag at the first closing brace, and so reads
`bans:eve}`. It never tries the name without its outer braces.

**Fix.** The sink also reads the tag as ending at the last closing brace. It takes `{suffix}` from each reading of the name, because
`quests:{09/ada}` had the same fault: its suffix was `ada}`. Unit tests in `ban_keys.rs` cover both.

**Cost.** A few more reads of bans for such names.

**Tests.** `connectors/brace_in_name_escapes_ban`.
