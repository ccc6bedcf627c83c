# A writer of an omitted region could not replay increments in a home region

**Found by** an independent tester (a model), at `ca4a6120`.

**Symptom.** A writer of us is in the backup, which is restored on eu alone. Its replayed increment of a keyspace whose home is eu got `EXPIRED`
("never issued, or has been forgotten") without `not_counted`, so the final value was 1 instead of 11. That happened in every home region in which
the backup had no alias of the writer.

**Cause.** A restore marked a moved writer with `issued_at = 0`, so that it would keep using its aliases. `find_foreign_writer` searched only the tables of
other regions, and `is_complete_since` took the alias of a writer of time 0 for one that may have been forgotten.

**Fix.** A moved writer keeps its `issued_at`, and has a flag instead. It gets an alias by the usual rule, also in the region that has received it. One table
can then have the writer and its alias, so a dot that either has is rejected for the other. A writer that an earlier release has moved counts as
issued at time 1.

**Rejected.** Time 1 for every moved writer. It needs no flag, but gives no alias in a cluster that has ever forgotten a writer.

**Cost.** One bit in the encoding of a moved writer, which releases before 0.5.0 cannot read. They cannot run a cluster that this release has restored either.
As for any writer after a restore, the first increment to a home region gets `EXPIRED` if that region's table has forgotten a writer that was used after the issue.

**Tests.** `backup/writer_of_omitted_region_cannot_replay`, and the four tests of a `moved_writer` in `crates/store/tests/store/writers.rs`.
