# A client that had drawn six replicas of one failure group lost its shard

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** While a large failure group was down, about one client in 300 could reach no replica of that shard, although ten worked.

**Cause.** Both libraries replaced an address only if the listing said that it was not ready. A replica monitors three members of each shard, and says
nothing about the others.

**Fix.** The Rust library connects to all its addresses, and moves on to six others once all of a region have failed. The Python library connects
lazily, so it includes one replica that the listing calls ready, and keeps its demotions when the list changes. The listing has no failure groups, and
adding them would change the gossip between shards.

A listing has the readiness of its own region only, so the Python library could still draw six failed replicas of another. It now selects other
addresses once all those of a shard have failed.

**Limit.** While one address of the shard works, it keeps the failed ones of other regions. Replacing those of a dark region would make requests wait for
each new address in turn.

**Tests.** `shards/library_keeps_six_failed_addresses`, `tries_every_replica_of_a_region_whose_selected_ones_have_all_failed`,
`test_addresses_of_a_remote_shard_are_replaced_once_all_have_failed`.
