# A restart made a replica accept the certificate of a removed replica of another shard again

**Found by** reading, during the fix of [removed_replica_redirects_clients](removed_replica_redirects_clients.md).

**Symptom.** A restarted replica listed the removed one as a member, and so accepted its reports, until gossip arrived.

**Cause.** The address book was only in memory, and started from the topology file.

**Fix.** The removed entries are stored in `shard_removals.json` in the data directory, and loaded before the peer port is served.

**Cost.** One small write for each removal.

**What remains.** A replica accepts the certificate until it first hears of the removal. To a replica that has not heard, a removed member and a
current one are indistinguishable, so only asking that member's shard before each report would help. Then no addresses would spread while that shard is down.

**Tests.** `security/restart_forgets_removal_in_other_shard`.
