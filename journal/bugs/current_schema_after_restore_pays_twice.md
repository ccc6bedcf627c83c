# Applying the current schema file after a restore changed event IDs

**Found by** an independent tester (a model), at `75b4de3f`. Clusters that an earlier release than 0.5.0 has initialized get a refusal instead of the fix.

**Symptom.** A keyspace was created and moved after the backup. The operator applied the file with its new name, and every prize came again under another ID.

**Cause.** An event ID was a hash of the trigger, the keyspace's original name and the key. Nothing in the backup or the file has that name.

**Fix.** In a new cluster, the ID omits the keyspace, since a trigger's name is never reused. The genesis records that, and a restore keeps it.

**Rejected for existing clusters.**

| Option | Why not |
|---|---|
| Change all IDs at the activation of wire version 7 | Every event in flight would be paid twice. |
| Change only those of later triggers | A backup from before the activation does not show which IDs a later trigger had. An operator who follows the manual would then pay twice. |
| A setting in the schema file with the original name | The files of the moves that have already happened lack it. |

**Existing clusters.** The file of the mistake has the same form as that of the correct step. Between a restore and `accept-loss`, `schema apply` therefore refuses
every new keyspace with a trigger, and explains why, until the operator passes `--original-keyspace-names`.

**Cost.** The correct step needs that option too. An operator who passes it with the wrong file, or sends the admin request directly, still gets other IDs.
No check can prevent that. A lost cluster that created `wins_v2`, and one that created `wins` and moved it, leave the same backup and the same
last file, but have delivered different IDs. Only the operator knows which one it was.

**Tests.** `backup/current_schema_after_restore_pays_twice`, `upgrade/current_schema_after_restore_pays_twice_in_old_cluster`.
