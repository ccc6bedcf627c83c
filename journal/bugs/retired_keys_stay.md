# Keys that were written during a retirement stayed on disk

**Found by** an independent tester (a model).

**Symptom.** After about 100 checkpoints, values of a retired keyspace were still in checkpoints and logs.

**Cause.** A replica rotated its log and filtered its recent batches only at the first checkpoint after it learned of the retirement. Other replicas
accept updates until they learn of it too.

**Fix.** Joining a record of a retired keyspace has the same effect on the next checkpoint as the retirement itself.

**Cost.** One further checkpoint and rotation of the log after such records.

**Tests.** `schema/retired_keys_stay` and `record_of_a_retired_keyspace_raises_the_retirement_version`.
