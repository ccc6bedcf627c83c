# Finishers of two writers and two races commit one by one

**Found by** an independent tester (a model). It is open.

**Symptom.** Without any fault, 26 of 60 pipelined increments got `REFUSED` and 3 got `UNKNOWN`, after 4.3 s. The keyspace
survives a region, with a round trip of 120 ms.

**Cause.** In `order_update`, a key with increments at two owners blocks the later finishers of one race. An increment that
finishes both races is then blocked, and blocks the other race too. Each validation therefore passes only about two keys, until
the request expires.

**Test.** `races/divided_finishers_commit_one_by_one`.
