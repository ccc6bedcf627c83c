# `schema seal` of release 0.3.0 reported success after sealing one shard

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** A shard accepted the same request as a whole cluster.

**Fix.** From wire version 7 on, a shard accepts a seal, a retirement, a move, its cancellation or the acceptance of a loss only within `InShard`, which names its index.
A new field would not do, since earlier replicas ignore it. `schema apply` stays unguarded: a repetition completes it, and connectors of 0.4.0 send it.

**Cost.** After the activation, the command line of 0.4.0 cannot send those requests to shards.

**Test.** `shards/earlier_command_line_seals_one_shard`.
