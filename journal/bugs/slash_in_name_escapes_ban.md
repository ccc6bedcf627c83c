# With `{suffix}`, a slash in a name selected the wrong ban

**Found by** an independent tester (a model).

**Symptom.** In a keyspace whose keys are plain names, the banned `AC/DC` was paid, and a ban of `eve` withheld the prize of
`team/eve`.

**Cause.** `{suffix}` is the part after the first slash, whatever precedes it.

**First fix.** A ban of the whole name counted too, so no banned player was paid. The honest `team/eve` still lost a prize for good.

**Fix.** `quests:team/eve` is the player `team/eve` in one layout, and `eve` in the quest `team` in the other. Neither the schema nor the
trigger tells them apart, so any guess gives some final verdict that is wrong. The sink now lists each candidate for the player, and proposes
a verdict only if all or none of them are banned. Otherwise the event stays pending, `/health` fails, and the log says what to do.
`verdict.key_layouts` states where the player is, so that a key has one candidate.

**Rejected.** Taking a prefix of digits for a day: `007/eve` can be a name. Refusing `{suffix}` at the start: an upgrade would stop all prizes,
although only those of banned candidates are in doubt.

**Cost.** With `{suffix}` and no layout, the event of a banned player in `09/ada` is no longer withheld by itself. It waits for the operator, and
so does the retirement of its keyspace.

**Tests.** `connectors/slash_in_name_escapes_ban`, `test_sink_for_each_key_layout_bans_exactly_the_players_with_a_slash`. The script had required
both prizes without a layout, which no sink can do without paying banned players of the other layout. It now adds the layouts once the sink asks
for them, and then requires the same prizes.
