# A refused `remove-region` removed the region from some shards

- **Found** by reading. It was listed among the issues without a test.
- **Symptom:** with one replica of shard 1 down, the command failed, and had removed the region from shard 0 for good.
- **Cause:** every shard got the irreversible `DrainRegion` at once, and checked only itself.
- **Fix:** with several shards, each first answers `CheckDrain`, which runs the same checks and the same barrier, and proposes nothing. A shard whose drain has begun passes, so a repetition finishes it.
- **Cost:** one admin request, and one more barrier.
- **Limit:** a replica that fails after the check still leaves the command unfinished, until it is repeated. For a replica of release 0.4.0, the check only shows that it answers.
- **Test:** the script of this name.
