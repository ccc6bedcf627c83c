# A power loss could remove the output directory of `init` or `restore`

- **Found by** an independent tester (a model), under a disk model in which a name survives only after its directory is synced.
- **Symptom:** the directory was gone, with the updates of the replicas that ran in it.
- **Cause:** `create_empty_directory` synced no parent. `reissue_certificate` synced no directory, and `DiskFileSystem::open` skipped the
  parent of an existing `data/`.
- **Fix:** all of them use `create_durable_directory`, which also syncs the name of the deepest existing directory.
- **Test:** `backup/output_directory_is_not_synced`.
