# A restart reset the write limit of a minority

- **Found by** an independent tester (a model).
- **Symptom:** a cut-off pair wrote another 32 MiB after each restart of one of its replicas.
- **Cause:** the baseline was the applied size when the process found itself in a minority.
- **Fix:** the baseline excludes the logged batches that are newer than every batch of the unreachable members. A minority cannot truncate, so its
  holders still have those after a restart.
- **Left:** a replica counts only the streams that it holds, so a minority of more than three origins can still exceed the limit after a restart.
- **Tests:** `promise/minority_limit_resets_on_restart`.
