# Against release 0.4.0, `accept-loss` ended a restore in one shard only

**Found by** an independent tester (a model), as a lead.

**Symptom.** The command succeeded, and no key of the other shards became final.

**Cause.** It selects the restored shards by a field of the status that release 0.4.0 lacks.

**Fix.** For such a replica, the command derives the field from the alarm of the restore. The checks of `schema apply` during a replay use that field too.

**Cost.** None.

**Test.** `upgrade/accept_loss_ends_restore_in_one_old_shard`.
