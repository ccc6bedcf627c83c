# A removal left `join-catalog.bin` outdated by default

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** A cut-off pair was declared destroyed without `--cluster-directory`. A member with an empty disk then copied the pair's later updates, and answered yes beyond a final value.

**Cause.** Only that file [tells an empty replica](destroyed_replicas_keep_running.md) who is removed, and the option that updates it was optional.

**Fix.** `remove`, `remove-region` and `declare-destroyed` require it. The directory may be lost together with a region, and recovery must not depend on it,
so `--no-cluster-directory` proceeds with a warning. The operator still has to copy the file to the machines.

**Tests.** `membership/removal_leaves_join_catalog_outdated`. The other tests pass `--no-cluster-directory` where they had no option, so they still run with outdated files.
