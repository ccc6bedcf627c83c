# A truncated CSV file imported, and a paid prize fired again

**Found by** an independent tester (a model), at `75b4de3f`.

**Symptom.** A file that ended in `wins:bob,98` instead of `wins:bob,985` imported with a warning. Two wins later, the prize fired.

**Cause.** [An earlier fix](import_rejects_csv_without_last_line_end.md) called a number harmless if a later import could raise it. The key can fire or be sealed before that.

**Fix.** A last row without a line end needs `--allow-missing-line-end` if its last cell gives any field. With `--acknowledge-events` it always does, since a missing
row also pays again.

**Cost.** A complete file from Google Sheets that ends in a number needs that option. The error names it.

**Tests.** `import/truncated_count_fires_paid_prize` and `accepts_a_row_without_line_end_only_if_its_last_cell_gives_no_field`.
