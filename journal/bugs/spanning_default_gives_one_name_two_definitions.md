# One keyspace got two values of `survives`

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** Each shard resolved the default from its own members. While only some had spanning members, a new keyspace survived a region only there, and `schema show` and every `import` failed from then on.

**Fix.** `resolve_survival` writes the setting into the request of each shard that lacks the keyspace. It takes the value of the first shard that has it, and reads shard 0 again after that has changed. For a new name, the default is `"region"` only if every shard has spanning members, and the command warns otherwise. Failing instead would stop the hourly rotation during a conversion.

`init` rejects spanning members in only some shards. For an existing difference, `schema show` names the setting, and `import` ignores it.

**Cost.** A keyspace that is created during a conversion survives a region in no shard, until it is moved.

**Test.** `shards/spanning_default_gives_one_name_two_definitions`.
