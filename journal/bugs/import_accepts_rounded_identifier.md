# An import accepts IDs that a spreadsheet has rounded

**Found by** an independent tester (a model).

**Symptom.** Three 17-digit IDs were saved as `7.65612E+16`. As slot values, they made a round final. As event IDs, they made three wins count
as one, with only the note that rows repeat an event ID. Both imports exited with 0.

**Cause.** `CsvCells::get_text` in `crates/latchdb/src/import/csv_rows.rs` rejects other damage by spreadsheets, but exponent notation fails
only where a number is parsed. Keys, members, event IDs and slot values take it as text.

**Fix.** A used cell of a CSV file that is no export is rejected if it is a number with a positive exponent.

**Cost.** Real text of that form needs JSON Lines.

**Tests.** `import/import_accepts_rounded_identifier`.
