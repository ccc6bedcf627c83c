# Cold files were not in the descriptor reserve

**Found by** an independent tester (a model).

**Symptom.** With an open-file limit of 1,024, 380 cold files and idle clients up to their limits, a replica could not dial its peers.

**Cause.** The connection limits leave a fixed 256 descriptors for files, and each cold file kept one open.

**Fix.** Cold files keep 64 descriptors, and half of those that the connection limits leave over. Any further file is opened for each
operation, so only the few threads that read add descriptors, within the reserve. A failed open is repeated like a failed read, and then
counts as an outage of the disk, from which the file recovers.

**Rejected.** Lowering the connection limits as files are added does not help once the clients are connected.

**Cost.** A block of such a file takes two more opens, and the file's removal releases its blocks at once. With the shipped limit of 65,536,
that begins at about 23,000 files.

**Tests.** `cold/cold_files_leave_clients_the_log_descriptors`, `files_beyond_the_descriptor_limit_are_read_and_removed`.
