# Deadlines

One dead replica blocked `schema seal`, and so did a dark region, even for a keyspace that survives one. A key of the same keyspace
sealed in 0.21 s. The schema had no time, so a season's end and an appeal window needed an external scheduler.

## The seal

| Option | Outcome |
|---|---|
| The barrier of [keyspace-seal.md](keyspace-seal.md) | It needs every member and a checkpoint. It remains for a keyspace that is not sealable, or whose home region is destroyed. |
| A barrier of only the counted streams, and then a catalog change | Not built. It is the watermark again, and adds a catalog decision. |
| A new record type with the keyspace's close timestamp | Not built. Checkpoints, deltas, digests, backups and the division into shards would each need code for it. |
| A catalog key that only an origin of the keyspace's scope fills | Chosen. Its close timestamp is that of the keyspace, and every one of those paths already carries it. |

The earlier model rejected a close timestamp because updates can use uncounted streams. Those of a sealable keyspace cannot. The mutant
`UpdateNeedsNoAdmission` shows that this is the only reason, and so why a later `closes_at` cannot make a keyspace sealable.

`SealState::Sealed` now depends on the frontier, which had three consequences:

- `BeginMove` tested it, so replicas of one catalog version could have disagreed. Only the plan tests it now, and the destination of a
  concurrent move inherits the close.
- A restore reads from the backup's header which keyspaces need no home region. The header therefore gets a `FinishSeal` for each.
- The barrier never finished while a group without backfill was inactive. A deadline can pass then, and the group would take the seal's
  events for old ones. The close key lists such groups: the keyspace closes on time, and is final after their activation.

## The clocks

| Option | Outcome |
|---|---|
| The hybrid clock, and the timestamps of the slots | Rejected. It follows the fastest replica, and starts from the lower median, so one wrong clock can move it either way. |
| The second highest of several wall clocks as the time, and the second lowest as the start of a window | Built, and safe in the model, but **never on time with only two clocks**, of which one is a day ahead. A dark region leaves two spanning members, so the first real run waited until its timeout of 60 s. The model has no liveness, and I had assumed three clocks. |
| The own clock and one of another failure group must each reach `closes_at`, or each advance by `seal_after` | Chosen. An offset does not matter to a window, and the rule is shorter. |

With only two failure groups left, a clock that is behind delays `closes_at`. Nothing can tell it from the other being ahead.

Every origin closes the keyspace, so a region that is cut off stops on time. The first origin seals the rounds, and the others do so 0.6 s
later. The clocks are polled only while a window starts or a seal is due.

The start of a window was at first only in memory, so it never ended if every replica restarted more often than it lasts.

| Option | Outcome |
|---|---|
| Log the start | Rejected: a third write for each round. |
| The slots' timestamps as the start | Rejected: they are hybrid, so one wrong clock moves them. |
| Ask a peer for the ages of its rounds | Rejected: it fails if all restart together, and one clock would decide the age. |
| A file of marks, each a watermark with later readings of the own clock and of the peers' | Chosen. A round whose slots are below the watermark was full by then, whatever the clocks were. It needs no message. |

A replica takes 16 marks in a window, and at most one a second, and only while rounds fill. It uses only those of earlier processes. I expected to need heartbeats for the
watermark of an idle cluster, but origins already send them until it has passed the newest update. A start loads the rounds in hash order, so each due mark costs two passes over their queue.

Across a restart, the own clock is the wall clock. A window can thus end early if one clock was behind at its start, and another is ahead at its end.

The simulator at first reported `answers_persist` for a round that was pending after convergence. The answer was right: every replica had
just restarted, and the round had no `SEAL` yet. Convergence now waits for those seals.

## Measurements

`tests/faults/regions/season_ends_on_time_without_region.py` has a round trip of 80 ms, a dark region, one more dead replica, and a clock
that is a day ahead. Before the change, no keyspace sealed in that state. The goal was 2 s.

| Three runs | Final after it was due | Worst |
|---|---|---|
| `closes_at` | 0.30, 0.29 and 0.26 s | 0.30 s |
| `seal_after` | 0.49, 0.42 and 0.45 s | 0.49 s |

All 332, 354 and 340 acknowledged wins counted. The last of them was sent 0.10 to 0.13 s after the deadline.

With the marks, three runs gave 0.33 to 0.34 s for `closes_at`, and 0.42 to 0.60 s for `seal_after`.
