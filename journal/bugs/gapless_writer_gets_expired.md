# A gapless writer got `EXPIRED`

**Found by** an independent tester (a model).

**Symptom.** A writer that skipped no number got `EXPIRED` for recent retries, if it also used a keyspace with another home region.

**Cause.** The home region records its increments under an alias of the writer. Each table therefore saw every number of the
other one as a gap, and `DotWindow` forgot all but 4,096 runs.

**Fix.** Before a window forgets runs, it closes the gaps whose dots the tables of other regions have. That also precedes the halving
of all windows of a table. The other region's increments arrive a round trip later, so a window now has up to 16,000 runs, and compacts
the oldest 4,000.

**Cost.** A window takes up to 256 KB instead of 128 KB, within the same limit for the region. The reuse of a number in a closed gap gets
`DUPLICATE` instead of `ERR`, like that of any old number.

**Tests.** `counters/gapless_writer_gets_expired`, `sequences_that_another_region_has_logged_are_no_gaps`,
`compaction_reports_only_dots_that_some_region_has_applied`.
