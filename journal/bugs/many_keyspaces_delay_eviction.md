# Eviction is slow if the data is spread over thousands of keyspaces (partly fixed)

**Found by** an independent tester (a model).

**Symptom.** With 4,000 keyspaces, a limit of 64 MiB and 3,000 fills of 1 KB a second, a third of the updates were refused.

**Cause.** Eviction writes one file for each keyspace, one at a time. Each ends in three syncs, and the sync of the directory opened and
verified every file.

**Fix.** The sync for a new cold file no longer verifies the older ones. The periodic check and every other sync still do. That was not
enough: one run on a busy machine still refused 21,600 of 120,000 updates. A batch would have to span keyspaces, and share one sync of the
directory.

**Tests.** `cold/many_keyspaces_delay_eviction`, which still fails.
