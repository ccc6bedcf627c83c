# An export without `state` counted matches twice (K14)

- **Found by** the project's earlier checks, and reproduced by an independent tester (a model).
- **Symptom:** after the import of such a file and a redelivery, 50 wins met the threshold of 100.
- **Cause:** only `state` marked an export, and the total of a tally was in the importable column `value`.
- **Fix:** a CSV export has that total in `tally_total`. It marks its row as an export whatever other columns and options there
  are.
- **Cost:** a program that reads tallies from a CSV export must read the new column. JSON Lines keeps `value`, which payers
  read. A file from which a program removes `state`, or whose column is renamed, equals a baseline from Redis, so no check can
  refuse it.
- **Tests:** `tests/faults/import/export_without_state_counts_twice.py`,
  `recognizes_an_export_whose_state_is_ignored_or_deleted`.

JSON Lines needed [another fix](json_export_without_state_counts_twice.md).
