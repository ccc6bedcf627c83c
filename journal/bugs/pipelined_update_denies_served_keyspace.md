# A pipelined update denied a keyspace that the query before it had read

**Found by** an independent tester (a model).

**Symptom.** While a keyspace was being added, a query returned a value, and the next update of its key got the permanent `ERR`.

**Cause.** The update was validated while the query waited for its session, as in
[pipeline_update_overtakes_query](pipeline_update_overtakes_query.md).

**Fix.** The same.

**Cost.** The same.

**Tests.** `schema/pipelined_update_denies_served_keyspace`.
