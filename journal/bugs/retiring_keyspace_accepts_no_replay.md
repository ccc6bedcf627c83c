# A keyspace that was being retired accepted no replay

- **Found** by an independent tester (a model).
- **Symptom:** a region was lost during `schema retire`. The replay was refused, and the keyspace reopened after `accept-loss` without those prizes.
- **Cause:** the `CancelRetirement` that should admit the replay cannot become final during the hold.
- **Fix:** from wire version 7 on, the proposal suffices, as for seals. Once the next catalog version has a proposal that retires nothing, any
  retirement needs a later barrier, which covers the replayed updates.
- **Test:** the script of this name.
