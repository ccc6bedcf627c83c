# `declare-destroyed` accepted running replicas that other members reached

- **Found** by an independent tester (a model).
- **Symptom:** behind a partial cut, the command removed two running replicas for good, with updates that they had acknowledged.
- **Cause:** a declaration tested only the links of the replica that received it.
- **Fix:** from wire version 7 on, it first asks every member, and is refused while one reaches a named replica. It waits up to 1 s for the members that seem reachable.
  One replica that the whole rest of its region reports as unreachable can commit nothing, and needs no query.
- **Cost:** a round trip to the farthest region. A replica that has just stopped is refused until the members of other regions have noticed that too.
- **Tests:** the script of this name, and `declaration_is_refused_while_another_region_reaches_the_replicas`.
