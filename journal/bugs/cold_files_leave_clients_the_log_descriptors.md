# Cold files are not in the descriptor reserve (open)

**Found by** an independent tester (a model).

**Symptom.** With an open-file limit of 1,024, 380 cold files and idle clients up to their limits, a replica could not dial its peers.

**Cause.** The connection limits leave a fixed 256 descriptors for files, and each cold file keeps one open.

**Considered, and not built.** Opening a cold file for each read. A lack of descriptors would then be a failed read, which counts as damage and can make
the replica discard its state. Lowering the connection limits as files are added does not help once the clients are connected. A fix needs a bounded
cache of descriptors whose failures are no damage.

**Tests.** `promise/cold_files_leave_clients_the_log_descriptors`, which is expected to fail.
