# `schema show` and `schema rotate` succeeded with an outdated schema

**Found by** a review of the code (a model).

**Symptom.** At a replica that was cut off, `schema show` omitted a new keyspace, and both commands exited with 0.

**Cause.** They sent `GetSchema`, which a replica answers from its own catalog.

**Fix.** Both send `GetConfirmedSchema`. If no shard confirms its schema, `schema show` still prints that of the replica under a comment, and fails.

**Cost.** At a replica that is cut off, and while a schema change is undecided, both wait for `--timeout-seconds` and fail. A replica of release 0.4.0 confirms nothing.

**Tests.** `schema/cut_off_replica_shows_outdated_schema`. Scripts that observe one replica's own catalog now send `get_schema`.
