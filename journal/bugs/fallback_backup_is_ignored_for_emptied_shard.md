# `restore --fallback-backup` restored a lost shard as an empty one

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** A replica that had restarted on an empty disk served an empty snapshot, and only absent shards came from the fallback.

**Fix.** A reader treats such a snapshot as absent. That also covers the files of 0.4.0, whose header has the same reason. Any other incomplete snapshot needs `--allow-incomplete`.

**Test.** `shards/fallback_backup_is_ignored_for_emptied_shard`.
