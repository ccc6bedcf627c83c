# An old writer expired in a home region

**Found by** an independent tester (a model).

**Symptom.** A writer in constant use got `EXPIRED` for a new increment, once a home region had forgotten another writer.

**Cause.** An alias that may have been forgotten must not be registered again. One horizon served a region's own writers and its aliases,
so forgetting any writer barred the alias of every older one. The two also shared one limit.

**Fix.** Aliases have a limit and a horizon of their own. A snapshot has that horizon as a record with an unused ID and the lowest `used_at`.
Release 0.2.0 drops that record with the first writers that it forgets, and a table without it falls back to the common horizon, so
no wire version is needed. A restore drops it too.

**Remaining limit.** Once a home region has had over 28,000 aliases, it still bars the first use of a writer that was issued before the last
use of a forgotten one. A bounded table cannot tell that from a retry under a forgotten alias, which would count twice. The manual now says so.

**Cost.** The table of a home region can have twice as many entries.

**Tests.** `counters/old_writer_expires_in_home_region`, `writers_of_a_home_region_expire_no_foreign_writer`.
`home_region_does_not_register_a_foreign_writer_again_after_forgetting_it` now fills the table with aliases.
