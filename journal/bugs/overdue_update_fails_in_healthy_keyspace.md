# An overdue update got `UNKNOWN` in a healthy keyspace

**Found by** an independent tester (a model), as a lead.

**Symptom.** In a partition, a pipeline had a late update that waited for seals until its timeout. A `RULE` and a late update behind it got `UNKNOWN`,
although their keyspace had a home region whose seals took milliseconds.

**Cause.** An [overdue](pipelined_late_update_timeouts_add_up.md) request waited for the seals of no scope.

**Fix.** It fails at once only if its scope has a closed key or a proposal that has been undecided for 0.75 s. Otherwise it waits for up to 1 s.

**Cost.** A pipeline can spend 1 s more for each further scope whose stall it is the first to meet.

**Tests.** `availability/overdue_update_fails_in_healthy_keyspace`.
