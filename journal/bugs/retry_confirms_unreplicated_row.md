# A retry confirmed a row that the synchronous standby lacked

**Found by** an independent tester (a model).

**Symptom.** The primary restarted while a commit waited for its standby. The retry was acknowledged, and a failover then lost the
prize.

**Cause.** The row was visible after the restart, so `ON CONFLICT DO NOTHING` wrote nothing. A commit without WAL waits for no
standby.

**Fix.** If the statement inserts no row, it calls `pg_logical_emit_message`. That commit follows the row in the WAL, and waits
for the standby. `DO UPDATE` would need the right to update the ledger, and would fire its triggers.

**Cost.** A consumer of logical decoding that asks for messages gets an empty one for each repeated event.

**Tests.** `connectors/retry_confirms_unreplicated_row`.
