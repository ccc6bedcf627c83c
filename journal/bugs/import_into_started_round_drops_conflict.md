# An import makes a started round final without the conflict in its file

**Found by** an independent tester (a model).

**Symptom.** An open round had `ada` in its slot 1, from an earlier import. A file of 5,003 rows had `ada` and `bob` for that slot, and then
the value of slot 0. The round became final as `eve, ada`, and `outcome = "sealed"` fired. The row with `bob` got `SEALED`.

**Cause.** `DisputedSlots` in `crates/latchdb/src/import/disputes.rs` sends the rows of a disputed slot after all other rows, and assumes
that this slot stays empty until then. If the cluster has one of its values, the other rows close the round in an earlier request. A file
that fits one request of 4,096 rows is not affected.

**Tests.** `import/import_into_started_round_drops_conflict`.
