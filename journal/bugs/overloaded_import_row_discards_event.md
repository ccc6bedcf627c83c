# An import at the memory limit discarded the events of rows that it could not write

**Found by** an independent tester (a model).

**Symptom.** A row got `OVERLOADED`, and the import was abandoned. The application later played that round, whose event was never
delivered.

**Cause.** The fix of [rejected_import_row_discards_event](rejected_import_row_discards_event.md) gave the acknowledgement the
permanent refusals of its rows, but not the transient ones.

**Fix.** At the memory limit, a baseline gets `OVERLOADED` for every row and acknowledgement of a keyspace with a trigger. An
acknowledgement also waits for the stream's admission if its rows may have to.

**Cost.** At the limit, such an import is refused even if its rows need no memory. If memory fills between two batches of one
request, the acknowledgement precedes rows that are then refused, until the import is repeated.

**Tests.** `import/overloaded_import_row_discards_event`.

Holding an acknowledgement back until a row of its key enters the batch was rejected on paper: a deferred row would later be
logged without it.
