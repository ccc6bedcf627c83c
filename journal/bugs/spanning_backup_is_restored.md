# `restore` lacked a documented option

**Found by** an independent tester (a model).

**Symptom.** `restore --spanning-keyspaces` exited with a usage error, although two pages described it.

**Fix.** The option exists, and fails the restore unless the keyspaces with `survives = "region"` are complete.

**Tests.** `regions/spanning_backup_is_restored`.
