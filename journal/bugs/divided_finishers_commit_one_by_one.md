# Finishers of two writers and two races commit one by one

**Found by** an independent tester (a model).

**Symptom.** Without any fault, 26 of 60 pipelined increments got `REFUSED` and 3 got `UNKNOWN`, after 4.3 s. The keyspace
survives a region, with a round trip of 120 ms.

**Cause.** In `order_update`, a key with increments at two owners blocks the later finishers of one race. An increment that
finishes both races is then blocked, and blocks the other race too. Each validation therefore passes only about two keys, until
the request expires.

**Fix.** An update that waits only for earlier updates of its key keeps its rank, and blocks no other key. The origin validates it
again before it confirms the ranks. The number of commits thus depends on the updates of one key, and not on the number of keys.
The script's pipeline took 1.1 s.

**Cost.** Those commits must fit into the 2 s of the ranks. After an update that is blocked for another reason, such as a `SEAL`, the
rest of the request takes the earlier path. So does every request until wire version 7 is active.

**Test.** `races/divided_finishers_commit_one_by_one`.
