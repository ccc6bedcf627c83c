# Import sealed a round with a database's null marker

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** The cell `\N` of an unplayed match filled the last slot of a round, which then refused the real result. Likewise, the event ID `NULL` made different matches count once.

**Cause.** Only an empty cell counted as absent.

**Fix.** A used cell with a known marker stops the import before it writes anything. `--literal TEXT` declares one to be data, such as the region `NA`.
Only an export is taken literally.

The first fix exempted JSON Lines, which has `null`, and every row with an export's `state`. A tester showed that a converted CSV file has the markers, and the empty
text, as strings, and that another system's unplayed match has the state `open`. A CSV export is now known by its column `tally_total`, and a JSON one by having no other
system's field.

| Other option | Why not |
|---|---|
| Skip such rows | A player called `None` would silently lose a result. |
| Trust a quoted marker | A tool that quotes every cell quotes the markers too. |

**What remains.** The list cannot know a marker such as `pending` or `-1`.

**Tests.** `import/import_of_null_marker_seals_round`, `import/import_with_state_column_accepts_null_marker` and `takes_a_null_marker_for_data_only_if_it_is_declared_literal`.
