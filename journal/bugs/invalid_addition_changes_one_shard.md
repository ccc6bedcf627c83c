# An invalid `replica add` had added members to another shard

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** Before its first change, the command checks only names and addresses. Each shard checks the failure groups and the spanning members when it applies its own part.

**Fix.** None yet. The design is a new admin request that runs `plan_additions`, `plan_address_changes` or `plan_drain` and discards the proposal. `replica add`, `set-address` and `remove-region` would first send it to every shard.
A dry-run field would be unsafe, because replicas of 0.4.0 ignore unknown fields.

**Test.** `shards/invalid_addition_changes_one_shard`.
