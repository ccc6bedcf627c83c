# The migration adopted a foreign log segment, and an edited genesis (K13)

- **Found** as a known issue of 0.2.0. An independent tester (a model) wrote the script.
- **Symptom:** segments of another 0.1.0 cluster in one data directory gave all replicas its keys and its catalog. After one start with an
  edited `event_seed`, a replica refused its original genesis.
- **Cause:** files of version 1 name no owner, and the first start labelled all of them with the configured one.
- **Fix:** before it converts anything, the start compares the decisions in the checkpoint and all segments. Two successors of one genesis stream,
  or two catalog changes of one version, stop it. After the conversion the genesis hash stays provisional until the replica has caught up.
- **Limit:** a foreign segment that contradicts neither is still accepted, such as one from after its cluster truncated the genesis `Close`, if
  this cluster's catalog is a prefix of its own. Its streams look like those of a cut-off pair, which must be kept, and version 1 stores nothing
  else. The same edit of the genesis at two failure groups confirms itself.
- **Cost:** the migration reads the log once more.
- **Test:** `upgrade/migration_accepts_foreign_files`.
