# A read-only file system made cold keys unreadable

**Found by** an independent tester (a model), as a regression of [the limit on descriptors](cold_files_leave_clients_the_log_descriptors.md).

**Symptom.** After the data directory had become read-only, about 20 of 100 cold keys got `LAGGING`.

**Cause.** A cold file without a descriptor was opened again for reading and writing.

**Fix.** If that fails, it is opened for reading only.

**Cost.** None.

**Tests.** `cold/read_only_disk_fails_cold_reads`.
