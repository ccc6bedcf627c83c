# Replicas that were declared destroyed kept running unnoticed (K10)

**Found by** the project itself, as known issue K10. An independent tester (a model) wrote its script.

**Symptom.** A cut-off pair was declared destroyed, and a key was sealed at 10. The pair acknowledged 99, with no alarm after the heal. A wiped replica on its side
copied the 99, and after the heal `FINAL` changed to 99 at every member.

**Cause.** The handshake only told a removed replica to exit. An empty replica trusted any other failure group of its region.

**Fix.** A dialer says in its preamble whether it accepts updates. If it is removed, and so is a replica of another failure group of its region, the acceptor has a
[substitute](two_lost_disks_raise_no_alarm.md) closed, which raises `logs_lost` everywhere.

An empty replica takes no entry and casts no vote until it has the gossip of another region, or of peers with which it has over half the votes of its own.

**Cost.** In a cluster of one region, or one that is cut off, a replica that loses its disk in a minority waits for the heal. The updates of that minority can have a single copy until then.

**What has no fix.** Cut the pair off at time t. In run 1 nobody declares it destroyed, and in run 2 an operator does. The pair receives no message after t in
either, so it acts alike. In run 1 it must acknowledge updates and answer yes, since two failure groups are reachable. So it does in run 2. A lease would stop it, and
would refuse the updates of run 1.

Likewise, let the destroyed replicas and an empty one have over half the votes, and reach no other. The empty one sees what it would see if the unreachable replicas had
failed, and must then repair itself. So does one with an old disk. Only a current `join-catalog.bin` gives it the missing fact.

**Tests.** `recovery/destroyed_replicas_keep_running`, `empty_replica_copies_nothing_from_a_minority_that_was_declared_destroyed`.
`recovery/destroyed_pair_contradicts_final_value` is run 2, and is expected to fail.
