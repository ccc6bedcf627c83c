# A restart with many inactive groups took quadratic time

**Found by** an independent tester (a model).

**Symptom.** With 200 inactive groups and 32,000 updates in the log, restarted replicas served nothing for over 40 s. Release
0.2.0 took 6 s.

**Cause.** The tracking of unmarked values read every record once for each inactive group, and each update has a mark for each
group.

**Fix.** It reads the records once, and tracks a key only for the groups for which a logged update of it has no mark.

**Cost.** None.

**Tests.** `feeds/restart_with_inactive_groups_is_quadratic`.
