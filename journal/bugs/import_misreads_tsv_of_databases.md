# An import misread the TSV of PostgreSQL and MySQL

**Found by** an independent tester (a model), by reading.

**Symptom.** A name with a backslash kept its escape, and the name `"Ace"` lost its quotes.

**Cause.** TSV was read with the rules of spreadsheets: quoting, and no escapes. Databases do the opposite, and a file does not name its dialect.

**Fix.** Unless the header has quotes, a used cell with a backslash is an error, and so is a quoted one without a quote inside. The message
names the cause, and asks for commas.

**Cost.** A spreadsheet's TSV with such a cell is refused too, such as one with a quoted comma.

**Tests.** `rejects_tsv_cells_on_which_databases_and_spreadsheets_disagree`.
