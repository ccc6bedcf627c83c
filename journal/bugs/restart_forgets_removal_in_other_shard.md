# A restart made a replica accept the certificate of a removed replica of another shard again

**Found by** reading, during the fix of [removed_replica_redirects_clients](removed_replica_redirects_clients.md).

**Symptom.** A restarted replica listed the removed one as a member, and so accepted its reports, until gossip arrived.

**Cause.** The address book was only in memory, and started from the topology file.

**Fix.** The removed entries are stored in `shard_removals.json` in the data directory, and loaded before the peer port is served.

**Cost.** One small write for each removal.

**What remains.** A replica accepts the certificate until it first hears of the removal, and no rule at that replica can prevent it. Take a replica A, and a member B of another shard,
whose other members A does not reach. In one execution those have removed B, which they must be able to do during a partition. In the other they are down, and B is a member. A gets the same
messages in both, so it accepts B in both or in neither. In neither, a shard's last running replica could not report its health or a new address, and its clients would get no redirects.

Only a lease could bound the time: certificates that the shard must renew, and a removal that waits for their expiry. A shard without a majority would then drop out in the same way.
The holder of the certificate can affect only the address book, since no message of this exchange reaches the engine.

**Tests.** `security/restart_forgets_removal_in_other_shard`.
