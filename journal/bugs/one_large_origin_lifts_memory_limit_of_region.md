# One origin with a greater memory limit lifts the limit of its whole region

**Found by** an independent tester (a model), as a consequence of the [handover of a full origin](full_origin_refuses_updates_of_ready_learner.md).

**Symptom.** All seven replicas of a region refuse growth at their limit. The operator restarts the first one with a greater limit, as the manual says. The other six then
acknowledge all growth again, and reach 450% of their limit within 10 s. On real machines, they would be killed before their own restart.

**Cause.** `RoleSelector::update_demotion` demotes every full origin while one origin is unimpaired, even if most of the region is full. A demoted replica forwards its
clients' updates in `UpdatePipeline::forward_queued_sub_requests`, where only the memory of the target counts, and must then apply them. If the restarted replica returns as a
learner, the roles stay, and growth is still refused.

**Fix.** A request records the `MemoryPressure` of its client's replica, and `ForwardWithTimeouts` carries it. The origin validates with the greater of that and its own.
A full replica thus refuses its clients' growth in either role, which also covers learners, home regions and the owners of writers. Wire version 6 has no such field, so there a
full origin keeps its role, as in release 0.4.0.

Demoting only while most of the region has free memory was not built: a full learner would still have accepted growth.

**Cost.** One byte in each forwarded request. A full learner now refuses growth that its origin used to accept. Until wire version 7 is active, a full origin still refuses
its learners' growth. Clients of the larger replica can still fill the smaller ones, which must apply what it accepts.

**Test.** `limits/one_large_origin_lifts_memory_limit_of_region`, and `full_replica_becomes_a_learner_and_still_refuses_growth`.
