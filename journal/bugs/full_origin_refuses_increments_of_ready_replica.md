# In a region without learners, a full origin refuses its writers' increments at every replica

**Found by** an independent tester (a model). It is open.

**Symptom.** One of three replicas is above 90% of its memory limit, and fails `/ready`. A client moves to a replica at 23%, with `latchdb_ready` 1. That replica replies
`OVERLOADED [reason=memory_limit]` to each increment of a new key under the client's writer. The manual says to retry that reason much later, although a new writer would work at once.

**Cause.** Increments are forwarded to the origin of their writer. The [handover](full_origin_refuses_updates_of_ready_learner.md) that passes the writers on needs
`has_origin_with_free_memory`, which is false unless `has_learners`. So it never happens in a region of up to six replicas.

**Failed attempt.** A handover without `has_learners` made the script hold. It could leave a small region with one origin, whose
[slow disk was not detected](only_origin_with_slow_disk_is_not_detected.md), so it was reverted.

**Test.** `limits/full_origin_refuses_increments_of_ready_replica`.
