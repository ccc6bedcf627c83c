# `replica add` and `init` accepted a region that lacked a shard

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** Each shard validated only its own members. The region became ready, and refused every key of the missing shard.

**Fix.** `check_new_regions` rejects an addition that creates a region in only some shards, also with `--shard`. It allows one that completes a region which some shard has. `init` and `restore` check the same in `check_regions`.

**Test.** `shards/region_is_added_to_one_shard`.
