# Eviction was slow if the data was spread over thousands of keyspaces

**Found by** an independent tester (a model).

**Symptom.** With 4,000 keyspaces, a limit of 64 MiB and 3,000 fills of 1 KB a second, a third of the updates were refused.

**Cause.** Eviction writes one file for each keyspace, one at a time. Each ended in three syncs. That of the directory opened and verified every
file, and then the whole manifest was written again.

**Failed attempt.** Not verifying the older files was not enough: two runs still refused 21,600 and 16,600 of 120,000 updates.

**Fix.** A start deletes every cold file that its checkpoint does not name, so a name has to be durable only once a checkpoint has it. A flush
now syncs only its file. A checkpoint syncs the directory before its own rename, which also adds all new files to the manifest at once.

**Cost.** One more sync of the directory for each checkpoint, which verifies the files again.

**Tests.** `cold/many_keyspaces_delay_eviction`, and `finished_file_survives_a_power_loss_with_the_next_checkpoint`.
