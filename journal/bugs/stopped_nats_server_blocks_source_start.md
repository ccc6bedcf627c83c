# A stopped NATS server blocks the start of a source

**Found by** a tester (a model), in the fix of [`dead_letters_have_one_replica`](dead_letters_have_one_replica.md). It is open, and no fix was attempted.

**Cause.** The subscription fails if the stream of dead letters cannot get its replicas. Only the dead letters should wait. The earlier bug lost data, so that fix stays.

**Test.** `stopped_nats_server_blocks_source_start`, which is expected to fail.
