# A race of a sealed keyspace without its home region is never decided

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** A restore omits the home region of a sealed keyspace. `schema apply --backfill` then adds a race to it, whose feed replies `LAGGING`
forever. After `remove-region`, the same command is refused. Before `24ceb717`, the restore was refused.

**Cause.** `is_destroyed_home` in `crates/replica/src/membership/region_departure.rs` returns false for a region that the catalog lacks, so
`check_home_regions` accepts the race. No origin can log its claims.

**Fix.** `check_home_regions` refuses a race whose keyspace has a home region that the catalog lacks.

**Cost.** None.

**Test.** `backup/race_without_home_is_never_decided`.
