# Few origins

## Problem

Every replica owned a stream. Each seal waited for the slowest of 200 origins, every replica applied the heartbeats of all of
them, and a session token had 775 bytes with two regions of 30. One replica with 100 ms syncs took every seal from 37 to 483 ms.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Who assigns roles | Each replica for itself, from probes. Any number of origins is safe. | A catalog entry, which needs a seal, and so fails when roles must change. |
| Who fills a vacancy | The first eligible learners of the failure group. A replica that returns finds no vacancy. | Always the first two live members: each restart would move writers twice. |
| The successor when a learner proposes a `Close` | Its own new stream, which it then abandons. Origins are preferred as mirrors, and propose first. | Another origin's stream. It needs a greater generation, and an abandoned stream is usually the newest. |
| Catalog changes and imports at a learner | Forwarded with their permissions. | Opening a stream for them, which costs two `Close` records each. |
| How a library finds origins | It asks for their names, and chooses among its own addresses. | Advertised client addresses, which are wrong behind a proxy, and which the catalog does not have. |
| When a disk is slow | Relative to the median origin, for 1 s. | A fixed limit, which would demote a whole region of slow disks. |

## What went wrong

- A forwarded update was acknowledged with the frontier of the origin's region only. That suffices for a home region, but a
  learner's update may be redundant because of any region's batch. Found by reading.
- A learner kept a successor stream whose mirrors had restarted before its first batch, and could neither use nor abandon it.
  It now replaces mirrors for as long as it has a stream.
- The proof that a replica has caught up after losing its log is a stream that it opened. As a learner it opened none, so two
  disks that were replaced in turn were reported as a loss. A holder that has lost the log of an open stream is now an origin.
- A new region was never admitted once relays were learners, because it asked only origins that it probed.
- An increment whose issuer had become a learner would have circled between it and an origin. It now waits at the origin.
- Only an origin could prove that its schema is the newest, so a learner answered a mistyped keyspace with `LAGGING`. It now
  waits for a probe of its origin that is newer than the query. Trusting the last probe would misreport a new keyspace.
- Pauses of 600 ms in every 650 stayed below the lag timeout, and took seals from 57 to 633 ms on local processes. A replica now
  counts its own pauses, but only those longer than its run before them, so that one stall of a whole host demotes nobody.

## Measurements

The `load` example: 3 regions of 40, two hubs, 1.2 million updates a second for 3 s, `--probe-rate 20 --update-weight 20
--key-count 20000 --cost-percent 100 --cache-mib 4`. Costs are modelled, so each column is one deterministic run, and not a
measurement of real machines.

| | All are origins | Few, updates sent to them | Few, `--forward-updates` |
|---|---|---|---|
| Acknowledgement p50 / p99, ms | 4 / 17 | 4 / 8 | 18 / 27 |
| Threshold, beyond the network, p50 / p99, ms | 28 / 45 | 19 / 28 | 20 / 31 |
| Seal p50 / p99, ms | 233 / 278 | 187 / 206 | 189 / 210 |
| Messages a second and replica | 2,062 | 1,464 | 2,035 |
| Engine / network time, % of a core, mean | 41 / 43 | 34 / 35 | 34 / 40 |

A forwarded update is acknowledged 14 ms later. The learner replies only once the broadcast has brought it all that its origin
had applied, so that its token needs no comparison.

`latchdb bench` on 15 local replicas of one region, 30,000 updates a second for 6 s, in three alternating runs. Other work kept
the load average of the 32 cores at 75 to 100. No run had a refusal or a wrong answer.

| | All are origins | Few, updates sent to them | Few, `--forward-updates` |
|---|---|---|---|
| Acknowledgement p50, ms | 13, 16, 23 | 19, 25, 28 | 23, 31, 21 |
| Acknowledgement p99, ms | 57, 65, 92 | 105, 85, 135 | 75, 113, 55 |
| Seal p50, ms | 44, 56, 70 | 50, 52, 68 | 49, 59, 49 |
| Bytes into a replica for each update | 26, 25, 23 | 19, 18, 17 | 21, 20, 22 |

Traffic fell by a quarter, but latency did not: acknowledgements were slower with few origins in all three pairs. Forwarded
updates beat direct ones in two, so noise is as large as that difference. Its cause is not known, and needs a quiet machine.

Mean seal latency of two local regions of three, 20 ms apart, without and with one degraded replica, in one run: 41 and 44 ms with
100 ms syncs, 43 and 45 with blocked syncs, 46 and 47 with the pauses above, and 52 and 54 with a one-way partition.

In the simulator, a token has 175 bytes with two regions of 30. Two learners that are cut off accept increments after 1.54 s.

## On 200 machines

One set of machines as they came, with TLS, at peak. Each variant had one run of 60 s, and one of 130 s with a 6 s cut of a region,
the kill and restart of a failure group, and a power loss. Single runs do not show that differences of this size are real.

| | `b70c83b` | 6 origins, `e12c5ec` | 12 origins, `37b9a02` | 40 origins, `37b9a02` |
|---|---|---|---|---|
| Threshold excess p99, ms | 166 | 121 | 121 | Seconds |
| Sealed p99; in the home region, ms | 790; 650 | 811; 344 | 592; 382 | Over 5 s |
| Acknowledgement p99, ms | 64 | 171 | 100 | Not run alone |
| Not acknowledged around the cut, millions | 1.3 | 2.5 | 1.9 | 1.3 |
| Normal after the heal, s | 23 | 14 | 18 | Never |
| Not acknowledged around the restart, millions | 0 | 2.6 | 0.5 | 0 |

- **The simulator was wrong about origins.** It predicted faster acknowledgements. Six real origins were about 80% busy, and the
  sampled learners 40 to 70%. The default quota now grows to four a failure group.
- **Refusals got worse than the release's.** Replay adds joins to origins that have no slack. With six, an origin with a backlog
  was demoted, and its replacement was too: 40 changes of role and 63 closed streams followed one restart.
- Restarted replicas also took their state deltas, of 335 MB, from origins. They now prefer learners. That change is part of the
  third column, and was not measured alone. That build also preferred learners as sources for other regions, which was taken back.
- With two hubs and every replica an origin, no second was normal, even before the faults. The likely cause is 40 senders for each hub.
  One machine had silent links just before that run, so it is not conclusive.
- After a cut of 58 s, one region was served by its second source, and finished last, 9.1 s after the heal.

Urgent sections and cheaper joins are the next step: every failure above starts with an engine that has no time for a backlog.

## Left

[Slow is failed](slow-is-failed.md) later added origins under load, and ended the demotion of busy ones.

- At a learner, a token with limited rights gets `LAGGING` instead of `NOPERM` for the feed of an undefined trigger.
- An origin refuses a forwarded request with one error for each update, so shedding those is not cheap.
- Logs are concentrated on six replicas. No run was long enough to fill them.
