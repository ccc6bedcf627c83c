# Import took a truncated last cell for a value

- **Found** as the limit of [an earlier fix](import_alters_rows_silently.md).
- **Symptom:** a CSV file that was cut from `bobby` to `bob` in its last cell made a round final with `bob`, which cannot be undone.
- **Cause:** the end of the file ended a row, as RFC 4180 permits.
- **Fix:** every row needs a line end. A closing quote does not replace it, since it can be the first of two that stand for one.
- **Cost:** a complete file without a final line end, as some spreadsheets write, was refused, until the rule was [narrowed](import_rejects_csv_without_last_line_end.md). A file that is cut at a line
  end only lacks rows, and importing the whole file adds them.
- **Tests:** `import/import_of_truncated_cell_seals_round` and `writes_nothing_from_file_with_one_bad_row`.
