# A cancelled commit confirmed a row that the standby lacked

**Found by** an independent tester (a model).

**Symptom.** Somebody cancelled the sink's commit while it waited for a synchronous standby. The event was acknowledged, and the
promoted standby had no row.

**Cause.** PostgreSQL answers such a `COMMIT` with success and a warning, and the sink ignored warnings.

**Fix.** A warning from the server's routine `SyncRepWaitForLSN` closes the connection before the reply is read. The retry waits
for the standby again. The routine's name is not localized, and a trigger's warning has another. Each transaction sets
`client_min_messages`, so that no setting hides the warning.

**Tests.** `connectors/cancelled_commit_confirms_unreplicated_row`.
