# `import` removed an apostrophe from a foreign row with the state `open`

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** One cell decided whether a row came from an export, and other systems use the same words.

**Fix.** The header decides: it has `tally_total`, or is exactly that of releases 0.1.0 and 0.2.0. In any other file, such an apostrophe is an error, and so is
white space around a slot's value, which had the same mistake.

**Test.** `import/foreign_open_state_drops_apostrophe`.
