# An invalid `replica add` had added members to another shard

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** Before its first change, the command checked only names and addresses. Each shard checked the failure groups and the spanning members when it applied its own part.

**Fix.** If `replica add`, `replace` or `set-address` concerns several shards, it first sends each of them `CheckAdditions` or `CheckAddresses`, which plan the change and discard it.
A dry-run field would be unsafe, because replicas of 0.4.0 ignore unknown fields.

**Limit.** A replica of 0.4.0 is not asked. `remove-region` has no such check.

**Test.** `shards/invalid_addition_changes_one_shard`.
