# Import altered or dropped rows silently

- **Found by** an independent tester (a model).
- **Symptom:** a truncated row sealed a round with `bob` for `bobby`, two names with invalid UTF-16 merged, and a player called
  `Player` was dropped. NUL and Ctrl-Z became part of the last value, and a name such as `'@cy` lost its apostrophe.
- **Cause:** only surplus cells were rejected, the UTF-16 decoder is lossy, a line that equalled the header in any letter case
  was skipped without a count, and the escape of formulas was removed from every file.
- **Fix:** a row needs every named column. A cell with NUL, U+001A or U+FFFD is an error, and an export encodes those. A
  repeated header is counted, and is an error in a file of one column. An escaped formula is an error unless the file is an
  export.
- **Also:** a space after the delimiter became part of a slot value. That is now an error outside an export, as it is for a key.
- **Cost:** files that omit trailing empty cells are refused, as is a text with U+FFFD in an export of 0.2.0. A file that is cut
  within the last cell of a row is [refused too](import_of_truncated_cell_seals_round.md).
- **Tests:** `tests/faults/import/import_alters_rows_silently.py`, `writes_nothing_from_file_with_one_bad_row`,
  `rejects_invalid_utf16_in_both_formats` and `takes_no_total_row_or_repeated_header_as_key`.
