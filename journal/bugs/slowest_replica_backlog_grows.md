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

## Open again

On a machine with 32 cores, the script failed in all six runs with wire version 7, with 3.3 to 7.7 million updates, and in both runs of `61ad47b0`,
with 4.0 and 4.3 million. The cause was not traced. It is an expected failure.
