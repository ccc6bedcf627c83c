# `FEEDACK` of an unwritten key succeeds

**Found by** an independent tester (a model).

**Symptom.** After `schema seal`, `FEEDACK` of any unwritten key replied `OK` for a trigger with `outcome = "sealed"`, and was
stored.

**Cause.** `meets_condition` holds for the empty cell of a sealed keyspace, but the feed has only the keys with an entry.

**Fix.** A key without an entry has not fired.

**Tests.** `feeds/feedack_of_unwritten_key_succeeds`.
