# The first calls of a threaded Python client failed behind a load balancer

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** With one address for the replicas of all shards, half of the concurrent first calls got the permanent error that a replica was in another
cluster.

**Cause.** The router of the caller's addresses took the cluster ID of the first replica that answered, and each shard has its own.

**Fix.** That router binds itself to no shard's ID, since any shard can list them all. The change for `shards/python_client_starts_while_shard_fails`
fixed this too.

**Tests.** `shards/python_threads_fail_behind_balancer`.
