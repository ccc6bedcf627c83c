# A restart reset the write limit of a minority

- **Found by** an independent tester (a model).
- **Symptom:** a cut-off pair wrote another 32 MiB after each restart of one of its replicas.
- **Cause:** the baseline was the applied size when the process found itself in a minority.
- **Fix:** the baseline excludes the logged batches that are newer than every batch of the unreachable members. A minority cannot truncate, so its
  holders still have those after a restart.
- **Left:** a replica counts only the streams that it holds, so a minority of more than three origins can still exceed the limit after a restart.
- **Failed attempt:** counting all of each other stream that has an update from after the cut kept the limit. But it also counts earlier writes: with 48 MiB of those,
  the restarted replica refused updates after 2 MiB. A peer could send its baseline instead, which needs a new message. That was not built.
- **Tests:** `repair/minority_limit_resets_on_restart`. Wire version 7 [replaces the estimate](large_minority_exceeds_limit_after_restart.md).
