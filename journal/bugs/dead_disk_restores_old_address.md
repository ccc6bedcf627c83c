# The procedure for a dead disk makes a replica of a shard announce its old address

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** After `set-address` and a later disk replacement by the runbook, the replica is ready without an alarm, but the other shards drop it
from `MOVED` and `CLUSTER SLOTS`. Once that has happened to all replicas of a shard in a region, its keys get `shard_unavailable`.

**Cause.** `set_addresses` in `crates/latchdb/src/replica.rs` leaves `replicas/NAME/shard-members.toml` outdated, and the runbook does not mention
that file. `AddressBook::join_members` lets the own entry of a replica override the current address.

**Fix.** Each command that rewrites `members.toml` also rewrites the copy of every member in the cluster directory, so the runbook works unchanged.
The catalog has only the peer address, so a replica cannot take its client addresses from there.

**Cost.** None. The directory of a cluster whose addresses an earlier release has changed stays outdated until the next change of members.

**Test.** `shards/dead_disk_restores_old_address`.
