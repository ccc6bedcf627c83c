# Sealing a keyspace

Ending a season took one `SEAL` for each key, and a player who was never seen could still score.

| Option | Outcome |
|---|---|
| One close timestamp for the keyspace, final by the watermark | The model rejects it. A cut-off pair acknowledges non-sealable updates on a stream that is not counted. |
| A maximal watermark for the keyspace | Not built. Every later ruling and claim would win at its own origin. |
| A barrier, and then a change that names a timestamp | Not built. A watermark does not show that the pair's stream is applied at another replica. |
| A barrier, and then a change that names a frontier | Chosen. A replica applies the change once it has reached the frontier. It needs every member. |

Between the two changes, updates are refused instead of deferred. A seal can wait hours for a member, and the deferred updates of a
whole keyspace would fill the queue that other keyspaces share.

A restored cluster has other streams, so a backup records the second change without its frontier, or not at all if it was not due.

Failures:

- The status page treated every state that it did not know as final, and showed "Sealed" while the seal waited.
- In one scripted schedule the seal did not finish while a pair was reachable only from the other region. It finished when the
  partition healed. The cause is not established.

One run of the whole command, with the start of its process. Release build, three local replicas with their data in memory, 32 cores
with a load average near 85: 238 ms for 10 keys, 138 ms for 2,000,000, and 139 ms for 1,000,000 with a threshold trigger.

Found by an independent check:

| Fault | Found by | Fix |
|---|---|---|
| With a region cut off, the command named no replica, because the first change was undecided. | A real cluster | The request runs its barrier meanwhile. |
| A `SEAL` between the two changes was acknowledged without effect, and its key stayed pending. | 1 of 20,000 schedules | It is refused like other updates. |
| A feed lacked the seal's events until they were evaluated, so a consumer could stop at an empty page. | The `season-process` run, in which a later page lacked an event | An empty page is `LAGGING` until then. |

Two attempts to script the model's whole counterexample for an update in a stream's first batch failed: the barrier kept waiting for the
pair's other streams. The test checks the rule itself instead.
