# A removed replica could rewrite the addresses of all shards

**Found by** an independent tester (a model).

**Symptom.** One report with the certificate of a removed replica made a shard refuse the keys of another, healthy shard.

**Cause.** The exchange between shards accepted every certificate of the authority, and never compared it with the name in a
report.

**Fix.** Before each report is joined, its name must be that of the certificate, and be removed neither in the address book nor in
the catalog. That also ends an exchange that was open at the removal.

**What remains.** See [restart_forgets_removal_in_other_shard](restart_forgets_removal_in_other_shard.md).

**Tests.** `security/removed_replica_redirects_clients`.
