# A writer of an omitted region cannot replay increments in the region that received it

**Found by** an independent tester (a model), at `ca4a6120`.

**Symptom.** A writer of us is in the backup, which is restored on eu alone. Its replayed increment of a keyspace whose home is eu gets `EXPIRED`
("never issued, or has been forgotten") without `not_counted`, so the final value is 1 instead of 11. That happens at the destination of a repeated move,
and also without a move, if the backup has no alias of the writer in eu. Keyspaces without a home region accept the same writer.

**Cause.** `WriterTable::reassign_writers` puts the writer into the table of eu with `issued_at = 0`. `DotValidator::open_run` in
`crates/store/src/deduplication/writers/validation.rs` therefore requires an alias, but `find_foreign_writer` searches only the tables of other regions.
`is_complete_since` would also reject an alias with `issued_at = 0`.

It is open, and no fix has been attempted.

**Test.** `backup/writer_of_omitted_region_cannot_replay`.
