# A crash just after `set-address` left the moved replica unreachable

**Found by** the simulator. Two scripts that killed every real process, at once and 0.2 s after the command, did not show it, and were not kept.

**Symptom.** A region of three lost its power 0.1 s after the command had succeeded. All three started with the old catalog, the moved replica never served, and rounds were refused.

**Cause.** A replica logs a new catalog only with its next record, since the logs can decide the change again. That needs the `Close` of the old streams, and so
the moved replica, which its peers dialed at its old address.

**Fix.** The command succeeds only once the replica that runs it has synced the catalog.

**Cost.** One sync. At a replica that cannot write its log, the command fails with `UNKNOWN`.

**Tests.** `acknowledged_address_change_survives_a_power_loss`.
