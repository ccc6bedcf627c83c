# A sink does not watch a region whose listed address is down at its start

**Found by** an independent tester (a model).

**Symptom.** With shards, a sink listed one replica of eu and one of us. The latter was down when the sink started. During a partition, the
prizes of us stayed unpaid, although the sink reached its five other replicas, and `/health` was 200. Without shards, `/health` was also
200 if all of us was down at the start.

**Cause.** `connect_regions` in `crates/connect/src/region_clients.rs` learns the region of an address only from a reply of that address,
and not from the listing of the shards. Until then the region has no watcher, and only a watcher reports a failure to the component
`regions`.

**Test.** `connectors/region_down_at_start_is_not_watched`.
