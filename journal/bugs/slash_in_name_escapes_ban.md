# With `{suffix}`, a slash in a name selected the wrong ban

**Found by** an independent tester (a model).

**Symptom.** In a keyspace whose keys are plain names, the banned `AC/DC` was paid, and a ban of `eve` withheld the prize of
`team/eve`.

**Cause.** `{suffix}` is the part after the first slash, whatever precedes it.

**Fix.** A ban of the whole name counts too, so no banned player is paid.

**What has no fix.** `quests:team/eve` is the player `team/eve` in one layout, and `eve` in the quest `team` in the other. The
sink gets the same key and the same settings in both cases, and `{suffix}` is documented to mean the second. A guess from the
keyspace's name would pay banned players of the documented layout. A sink with `{name}` for those triggers is exact.

**Tests.** `test_sink_for_each_key_layout_bans_exactly_the_players_with_a_slash`. `connectors/slash_in_name_escapes_ban` shows the
limit.
