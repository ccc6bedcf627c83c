# `cluster start --restore` could not be repeated

**Found by** an independent tester (a model), as a lead.

**Symptom.** After `cluster stop`, the same command failed, and said that the schema cannot be changed.

**Cause.** The directory did not record its backup, and the absent `--schema` was compared with the restored one.

**Fix.** The directory has a checksum of the backup. With the same file the cluster resumes, and with another the error names `restore`.

**Cost.** The command reads the backup once more.

**Test.** `resumes_a_restored_cluster_only_with_its_own_backup` in `crates/latchdb/tests/command_line.rs`.
