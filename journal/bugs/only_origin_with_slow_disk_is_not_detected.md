# The slow disk of a region's only origin is not detected

**Found by** an independent tester (a model).

**Symptom.** Three replicas are full, and the first restarts with a greater memory limit. When its syncs take 400 ms, it raises no `slow_disk`, and
the updates at the other replicas take 0.4 to 0.8 s. In release 0.4.0, it raises the alarm, and they take milliseconds.

**Cause.** The full replicas [become learners](full_origin_refuses_increments_of_ready_replica.md). `RoleSelector::is_last_sync_slow` compares only
with other working origins, and there are none. The origin thus stays unimpaired, which keeps the others demoted.

**Fix.** The handover of a full origin needs `has_learners` again.

**Cost.** It reopens [the bug](full_origin_refuses_increments_of_ready_replica.md) that the handover had fixed in small regions. By reading, a region
with learners can still be left with one origin, whose syncs are then compared with no others.

**Test.** `limits/only_origin_with_slow_disk_is_not_detected`.
