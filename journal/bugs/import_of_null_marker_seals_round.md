# Import sealed a round with a database's null marker

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** The cell `\N` of an unplayed match filled the last slot of a round, which then refused the real result. Likewise, the event ID `NULL` made different matches count once.

**Cause.** Only an empty cell counted as absent.

**Fix.** A used CSV cell with a known marker stops the import before it writes anything. `--literal TEXT` declares one to be data, such as the region `NA`.
The rows of an export and JSON Lines, which has `null`, are taken literally.

| Other option | Why not |
|---|---|
| Skip such rows | A player called `None` would silently lose a result. |
| Trust a quoted marker | A tool that quotes every cell quotes the markers too. |

**What remains.** The list cannot know a marker such as `pending` or `-1`.

**Tests.** `wrong/import_of_null_marker_seals_round` and `takes_a_null_marker_for_data_only_if_it_is_declared_literal`.
