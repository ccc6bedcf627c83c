# An interrupted move blocked the move of another keyspace

**Found by** an independent tester (a model).

**Cause.** Moves run one at a time. With several shards, a [prepared move](late_key_splits_move.md) waits for its command, so a second keyspace
refused updates for as long as the first move was neither repeated nor cancelled.

**Fix.** A shard rejects a new move while another is unfinished, and names that one.

**Tests.** `shards/interrupted_move_blocks_other_move`.
