# A resumed replica rejected a new keyspace for good

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** After a pause, the replica still trusted the leases of its mirrors, which had closed its stream and decided the change.

**Fix.** [That of an earlier report](cut_off_origin_rejects_new_keyspace.md): a mirror must have answered since the pause. It rests on timing, as that entry says.

**Test.** `schema/resumed_replica_rejects_new_keyspace`.
