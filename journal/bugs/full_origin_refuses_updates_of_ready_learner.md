# One origin at its memory limit makes its healthy learners refuse all growth

**Found by** an independent tester (a model), in release 0.4.0.

**Symptom.** One origin cannot evict, and reaches its memory limit. Its learners have room, and report `latchdb_ready` 1, but reply
`OVERLOADED .. [reason=memory_limit]` to every new key, win and result, for as long as that origin is full. Five other origins accept them. A load balancer
removes only the origin. The manual tells clients to retry this reason "much later", since "other replicas will probably reply the same".

**Promise.** M9; R1; docs/operations.md#memory ("A replica refuses only its own clients' updates").

**Trigger.** One machine has too little free disk for eviction (R10), which the script injects as ENOSPC for cold files. By reading, one
machine with less memory does the same, and so does the documented remedy "restart each replica on a larger machine", until its last step.

**Runs.** 4 of 4 failed, for every win of the checked period. With `CONTROL=1`, 0 of 2.

**Cause.** `Replicator::update_role` (`crates/replication/src/replicator/roles.rs`) omits `reached_limit` from `is_eligible`, although it has the log's
limit. The full replica thus stays a working origin, and `RoleSelector::select_target` keeps choosing it. `find_impairment` at the learner looks only at its own store.

**The same mistake.** By reading, `rate_update_receiver` keeps sending a share of other regions' updates of a home keyspace to that origin,
and the writers that it owns cannot create keys from any replica.

**Fix.** In a region with learners, an origin at its memory limit becomes a learner while another origin reports no impairment, as a slow one does. Its writers pass on with
the `Close` of its stream. If all origins are full, none sees an unimpaired one, and the roles stay. Other regions prefer an unimpaired receiver for a home keyspace.
The peers' service level was already in each probe reply, but the handover waits for wire version 7, because it [lifted the memory limit](one_large_origin_lifts_memory_limit_of_region.md).

Ranking the full origin last in `select_target` was not built: the writers that it owns would still have been refused everywhere.

**Cost.** One change of roles. The full replica then forwards its own clients' updates, and must apply them like those of all other clients.

**Test.** `limits/full_origin_refuses_updates_of_ready_learner`.
