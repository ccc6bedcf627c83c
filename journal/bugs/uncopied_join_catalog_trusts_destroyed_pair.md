# An empty replica trusted a destroyed pair unless the operator had copied `join-catalog.bin`

- **Found** by an independent tester (a model).
- **Symptom:** a replica answered `FINAL` 10, lost its data directory, copied from two replicas that were declared destroyed, and answered yes to 99.
- **Cause:** only the command line wrote the file, and only into the cluster directory.
- **Fix:** a running replica merges each change of the members into its own file. While it cannot, it raises `join_catalog_outdated`.
- **Cost:** the systemd unit makes the replica's directory writable. Under Kubernetes the file is in a Secret, so the operator still copies it.
- **Limit:** a replica that never learned of the removal, or whose whole directory is replaced by an old copy, has the old file.
- **Test:** the script of this name.
