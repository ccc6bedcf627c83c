# A cancelled commit confirms a row that the standby lacks

**Found by** a tester (a model), in the fix of [`retry_confirms_unreplicated_row`](retry_confirms_unreplicated_row.md). It is open, and no fix was attempted.

**Cause.** PostgreSQL answers the cancelled `COMMIT` with success and a warning, and the sink sees no notices. A warning during the commit should count as a failure.

**Test.** `cancelled_commit_confirms_unreplicated_row`, which is expected to fail.
