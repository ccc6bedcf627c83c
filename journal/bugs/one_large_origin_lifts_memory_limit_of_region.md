# One origin with a greater memory limit lifts the limit of its whole region

**Found by** an independent tester (a model), as a consequence of the [handover of a full origin](full_origin_refuses_updates_of_ready_learner.md). It is open.

**Symptom.** All seven replicas of a region refuse growth at their limit. The operator restarts the first one with a greater limit, as the manual says. The other six then
acknowledge all growth again, and reach 450% of their limit within 10 s. On real machines, they would be killed before their own restart.

**Cause.** `RoleSelector::update_demotion` demotes every full origin while one origin is unimpaired, even if most of the region is full. A demoted replica forwards its
clients' updates in `UpdatePipeline::forward_queued_sub_requests`, where only the memory of the target counts, and must then apply them. If the restarted replica returns as a
learner, the roles stay, and growth is still refused.

**Test.** `limits/one_large_origin_lifts_memory_limit_of_region`.
