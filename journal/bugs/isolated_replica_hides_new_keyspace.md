# An isolated replica hides a new keyspace from a source

**Found by** an independent tester (a model).

**Symptom.** The first replica of a source was cut off from its peers, and a keyspace was added at the others. The source retried
its messages with "its keyspace does not exist yet", although the other replicas accepted each probe. The wins of those
messages did not count.

**Cause.** That of [`dark_region_hides_new_keyspace`](dark_region_hides_new_keyspace.md). The penalty after a refused probe lasts
0.5 s, and no poll of the schema fell into it.

**Fix.** That of the same bug.

**Tests.** `connectors/isolated_replica_hides_new_keyspace`.
