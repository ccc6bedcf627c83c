# An import makes a started round final without the conflict in its file

**Found by** an independent tester (a model).

**Symptom.** An open round had `ada` in its slot 1, from an earlier import. A file of 5,003 rows had `ada` and `bob` for that slot, and then
the value of slot 0. The round became final as `eve, ada`, and `outcome = "sealed"` fired. The row with `bob` got `SEALED`.

**Cause.** `DisputedSlots` in `crates/latchdb/src/import/disputes.rs` sends the rows of a disputed slot after all other rows, and assumes
that this slot stays empty until then. If the cluster has one of its values, the other rows close the round in an earlier request. A file
that fits one request of 4,096 rows is not affected.

**Fix.** All rows of a round with a disputed slot are concurrent fills in one request. If they exceed a request, the slots with the most
distinct values go first, so whichever row closes the round finds it in conflict.

**Cost.** The undisputed rows of such rounds stay in memory until the end of the file too.

**Tests.** `import/import_into_started_round_drops_conflict`.
