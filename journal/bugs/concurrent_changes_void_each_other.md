# Concurrent commands void each other's catalog versions

- **Found** by an independent tester (a model), in the fix of [`move_hangs_after_flapping_site`](move_hangs_after_flapping_site.md). It is open.
- **Symptom:** in a spanning cluster without a fault, `activate-version`, two seals, two moves and a retirement were all unfinished after 45 s and
  over 50 catalog versions. The keyspaces of the seals and moves refused updates meanwhile. An activation and one seal did the same for 25 s in one run of nine.
  In the runs that waited, the seals finished about 1 s after the commands had timed out.
- **Cause** (from reading the code): `Operations::run_timers` calls `yield_to_task` only for the key mover and the completion task. The task of a request
  also waits for a check key, which becomes final together with the others, so the proposals dispute the version. `RETRY_DELAY` is shorter than that wait.
- **Test:** `upgrade/concurrent_changes_void_each_other`, which depends on timing.
