# A moved `max` or `counter` read as pending at a replica that lacked the copy

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** The fast path of `ATLEAST` did not test whether the keyspace may lack keys.

**Fix.** It leaves such a keyspace to the general path, which replies `LAGGING`.

**Test.** `schema/moved_number_reads_as_pending`.
