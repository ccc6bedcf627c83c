# A false `--original-keyspace-names` changes event IDs (limit)

**Found** as the limit of [an earlier fix](current_schema_after_restore_pays_twice.md).

**Symptom.** In a cluster from before 0.5.0, the operator passes that option with the file of a moved keyspace, and paid prizes come again under other IDs.

**Why no fix exists.** Take two lost clusters with the same backup. One then created `wins`, and moved it to `wins_v2`. The other created `wins_v2`. They have
delivered different IDs for the same prize. After the restore, both operators apply the same file with the same option, and replay the same update. The restored
cluster has the same input, and so delivers the same ID, which is wrong for one of them. If it refused, the second operator could never create the keyspace.
The IDs that the lost cluster delivers cannot change either, because its payers have stored them.

**Test.** `upgrade/false_name_statement_pays_twice`, which is expected to fail. Its control is the second cluster, with the same steps after the restore, and holds.
