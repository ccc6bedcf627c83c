# The address of a removed replica could not be used in another shard

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** `replica add` failed with `peer_address .. is used twice`, and named a replica that another shard had removed.

**Cause.** A removal does not update `members.toml`, and an addition dropped only the former members of its own shard from it.

**Fix.** It also drops those that the listing of the shards reports as removed. Asking the other shards for their members instead would drop an entry
that a concurrent command has just added.

**Limit.** The replica at `--address` must have heard of the removal. Until then, repeat the command.

**Test.** `shards/removed_address_is_refused_for_other_shard`.
