# A start that could not write a new `log_id` made the next restart count as a lost log

**Found by** an independent tester (a model).

**Symptom.** Two disks were full during their first start, and recovered. A later restart of the region raised `files_damaged` and `logs_lost`.

**Cause.** Nothing repeated the write, so the process logged batches under an ID that was on no disk.

**Fix.** The log writes no record before that file exists, and writes it if it is missing.

**Cost.** One sync of the directory before the first append of each process.

**Tests.** `recovery/full_disk_at_first_start_raises_logs_lost`.
