# Health checks starve other admin reports

**Found by** an independent tester (a model).

**Symptom.** While two connections repeated `GET /health`, `latchdb status` and `explain` got no reply.

**Cause.** The fix of [health_checks_stall_replica](health_checks_stall_replica.md) put the monitoring request first, where it
used up each turn's time for reports.

**Fix.** It runs in addition to at least one other report.

**Tests.** `limits/health_checks_starve_admin_reports`.
