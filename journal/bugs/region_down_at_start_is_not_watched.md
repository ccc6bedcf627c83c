# A sink does not watch a region whose listed address is down at its start

**Found by** an independent tester (a model).

**Symptom.** With shards, a sink listed one replica of eu and one of us. The latter was down when the sink started. During a partition, the
prizes of us stayed unpaid, although the sink reached its five other replicas, and `/health` was 200. Without shards, `/health` was also
200 if all of us was down at the start.

**Cause.** `connect_regions` in `crates/connect/src/region_clients.rs` learns the region of an address only from a reply of that address,
and not from the listing of the shards. Until then the region has no watcher, and only a watcher reports a failure to the component
`regions`.

**Fix.** With shards, the listing gives the region of an address that has not replied, and the region's client starts from its other replicas.
`RegionClients::check_coverage` makes the component `regions` fail while a listed region has no client. It also fails while some address
has no known region and the cluster has a region without an address, because a cluster without shards does not list its addresses.

**Cost.** A false alarm: a sink that lists only some regions fails `/health` until an address that was down at its start replies, unless the
listing of the shards has that address.

**Test.** `connectors/region_down_at_start_is_not_watched`.
