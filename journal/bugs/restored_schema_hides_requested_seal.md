# `schema show` hid a requested seal of a restored cluster

**Found by** an independent tester (a model).

**Symptom.** A `schema seal` had timed out before the backup. The restored cluster showed the keyspace as open, and sealed it after `accept-loss`.

**Cause.** A request is a catalog key, not a part of the schema, and only the schema was formatted.

**Fix.** The schema text has the comment `# its seal is requested` on such a keyspace. `schema show` reports shards that differ in it. An import ignores it, because it may be the replay.

**Cost.** None.

**Test.** `backup/restored_schema_hides_requested_seal`.
