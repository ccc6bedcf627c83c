# Sinks miss the prizes of one half of a split region

**Found by** an independent tester (a model).

**Symptom.** A region of six split into two writable halves. Two connectors had the same file, which listed all six, and reached all. The
prize of the second half stayed unpaid, and both replied 200 to `/health`.

**Cause.** Half of a region answers a feed with an empty page, and not with `LAGGING`, so no client fails over. `list_watched_regions` in
`crates/connect/src/sink/mod.rs` gives a region one watcher, which reads the same preferred replica as the leader.

**Test.** `connectors/split_region_hides_prizes`.
