# A `MAX` overtakes a forwarded `INCRBY` in a race on a member count (open)

**Found by** an independent tester (a model).

**Symptom.** In a map of records, one pipeline finishes a key with an increment of another replica's writer, and then another key
with a `MAX`. The later key wins 9 of 12 races.

**Cause.** `FinisherOrder` sees only increments. The increment is forwarded, and the `MAX` is logged at once.

**Fix.** None has been tried. The other updates of such a keyspace could be recorded with the local stream as their route.

**Tests.** `wrong/max_overtakes_counter_finisher`, which is expected to fail.
