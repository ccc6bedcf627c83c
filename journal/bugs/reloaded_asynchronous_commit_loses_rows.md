# A reload turned off the durability of the ledger's open connections

**Found by** an independent tester (a model).

**Symptom.** After `synchronous_commit = off`, a reload and a crash, 2 of 200 acknowledged rows were gone.

**Cause.** The sink tested the setting once, when it opened a connection.

**Fix.** Each transaction sets it locally: to `on` if it is `off`, and otherwise to its present value, which a reload then cannot
change.

**Tests.** `connectors/reloaded_asynchronous_commit_loses_rows`.
