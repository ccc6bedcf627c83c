# Sinks miss the prizes of one half of a split region

**Found by** an independent tester (a model).

**Symptom.** A region of six split into two writable halves. Two connectors had the same file, which listed all six, and reached all. The
prize of the second half stayed unpaid, and both replied 200 to `/health`.

**Cause.** Half of a region answers a feed with an empty page, and not with `LAGGING`, so no client fails over. `list_watched_regions` in
`crates/connect/src/sink/mod.rs` gives a region one watcher, which reads the same preferred replica as the leader.

**Fix.** `replica_scanner` probes one connected replica a second, for each feed and region. If that has an event, and updates that the
preferred replica still lacks after the overdue timeout, the scanner delivers its overdue events and acknowledges them there, through
`Client::create_replica_session`.

**Rejected.** A watcher for every replica. An isolated replica never learns of an acknowledgement, so its events would be repeated forever.

**Cost.** One or two small feed queries a second for each trigger, shard and region. The prizes of the second half take at least 12 s, plus up
to 2 s for each connected replica, and every instance may deliver them. The scanner attempts only the first page of a feed. With shards, a
client connects to at most six replicas of a region, so it can still miss a part of a larger one.

**Test.** `connectors/split_region_hides_prizes`.
