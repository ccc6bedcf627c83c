# Under lasting overload, the slowest replica's backlog kept growing (K29)

**Found by** the project's measurements of [overload](../overload.md).

**Symptom.** With 500,000 updates a second at two replicas, a throttled third one lacked 6.8 million updates after 20 s, and the first two refused almost
nothing. A query could stay in its queue for any time.

**Cause.** A replica shed updates only if it was backlogged itself. Its clients then moved to the others, which committed as much as before.
Only updates had a queue timeout.

**Fix.** A replica that keeps up also refuses bulk updates while a third of its region reports a growing backlog, and a sixteenth of `inbox_bytes` has been
committed since each of those began. The script's largest backlog fell to 0.8 million updates. A query request that is not evaluated within 3.5 s, or within its
`WAIT` if that is longer, gets `OVERLOADED`.

**Cost.** In a region of three, one replica that is slow but reachable limits the rate of bulk updates to its own, in periods of refusal of some seconds.
Stopping it lifts the limit. A pipeline of queries that takes over 3.5 s to evaluate gets refusals.

**Not changed.** Urgent updates, those of other regions, and those of a region in which under a third is slow are still accepted: one machine must not stop prizes
and rounds. That machine is not ready and replies `LAGGING`. Its backlog is bounded by three times `inbox_bytes`, which by default is 3/16 of the
machine's memory and not part of `memory_limit_bytes`, and a state delta replaces it.

**Tests.** `repair/slowest_replica_backlog_grows`, `backlog_of_the_slowest_replica_stops_growing` and `queries_that_are_queued_for_too_long_are_refused`.

## After an absence

**Symptom.** On an idle machine with 32 cores, the script failed in eight of eight runs, with 3.3 to 7.7 million updates. On a busy one it held. There, one
pause of 1.2 s during the load raised the backlog from under 1.2 million to 6.8 million.

**Cause.** No peer sheds for a replica that is catching up after a start, a pause or a state delta. That state ended only once its lag was 0, which a slow
replica never reaches. The idle machine probably began the load within a second of the start.

**Fix.** It also ends once the backlog has grown by an eighth of `inbox_bytes` above its lowest size since the absence.

**Cost.** A replica that returns and cannot keep up now limits the statistics of its region, like one that never left.

**Test.** `backlog_of_a_slow_replica_stops_growing_after_a_pause`.
