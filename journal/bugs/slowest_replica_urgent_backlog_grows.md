# Urgent updates are not shed for a slow replica (a limit)

**Found by** the project itself, as what [an earlier fix](slowest_replica_backlog_grows.md) left.

**Symptom.** With 500,000 updates a second to a sealable leaderboard at two replicas, a throttled third one lacked 8.5 million after 20 s. None was refused.

**Cause.** A replica that keeps up sheds only bulk updates for a peer.

**Rejected attempt.** Shedding urgent updates too kept the backlog to 1.1 million. But the region then applied 2.0 million updates instead of 10.0 million, in one run each.
One slow machine would thus stop most prizes and rounds, which a stopped one does not.

**Why no fix exists.** The backlog is what the region accepts, less what that replica applies. At 2.5% of a core, it applies under 100,000 updates a second, and a state
delta of these uniform keys is no less work. Only refusals of urgent updates can therefore bound the backlog. Its memory is bounded, and it is not ready meanwhile.

**Decision.** The script of this name required a bounded backlog, and so contradicted `repair/slow_replica_refuses_no_urgent_update`. One slow replica must not
make its region refuse wins. The script now requires, under the same load, that the replica stays within its memory budgets, is not ready, and replies `LAGGING`.
That needed no change: with 8.5 million updates missing, its process had 26 MiB less than a peer's beyond the store.

**Tests.** `repair/slowest_replica_urgent_backlog_grows` and `repair/slow_replica_refuses_no_urgent_update`.

## Nil instead of `LAGGING`

**Found by** that script, in one of two full runs. The replica was not ready, and lacked at least 3 million updates.

**Cause.** The product, and not the script. That run left no trace, but the rule for `LAGGING` had four gaps, and each gives this symptom:

- It used the lag that decides the roles, which times one target after another, and so shows as little as half of a growing lag. When the script's
  replica was polled, its first `LAGGING` came 7 s into the load, with 2.7 million updates missing.
- It counted from the arrival of a probe reply, which waits behind the batches. In the simulator, that took 2 s.
- It ignored replies that came after their lease. A replica that ran for 1 ms of each 251 gave no `LAGGING` in 54 s, with 5.8 million updates missing.
- Any queued bulk section limited it to the keyspaces of such sections, even if urgent batches were missing too. This one was found by reading.

**Fix.** `PeerProgress` keeps what the peers have reported in the last 3.5 s, dated by the probe. Without a live peer it uses the last statuses, until
2 s pass without any progress: an [isolated replica](isolated_replica_never_replies_lagging.md) still answers. Unapplied batches count for every keyspace.

**Cost.** A replica that is behind refuses earlier. After a partition within a region, that can begin 1 s after the heal instead of 3.5 s.

**Tests.** The script, the unit tests of `PeerProgress`, and `slow_replica_replies_lagging_once_it_lacks_the_updates_of_over_5_s_ago` in the simulator.
