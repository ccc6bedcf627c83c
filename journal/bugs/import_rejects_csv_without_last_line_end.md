# Import refused complete files without a last line end

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** A file in the form that RFC 4180 allows and Google Sheets writes was refused, even if its last column was ignored.

**Cause.** The [fix for truncated cells](import_of_truncated_cell_seals_round.md) required a line end of every row.

**Fix.** The row is accepted, with a warning, if importing its complete form would repair the key. That holds if the last cell gives no field, or a number that further
digits could only raise in its lattice. A cut there does no more harm than one at a line end, which nothing can notice. A last cell that is a key, a member or an event ID
needs `--allow-missing-line-end`. So does any file with slots. The first fix judged only the last row, and a tester showed a round that closed for good without a later, conflicting one.

**Tests.** `import/import_rejects_csv_without_last_line_end`, `import/truncated_import_hides_round_conflict` and `accepts_a_row_without_line_end_only_if_its_last_cell_gives_no_field`.
The exception for numbers [was wrong](truncated_count_fires_paid_prize.md), and is gone.
