# Slow is failed

## Problem

A slow or absent part cost the others more than a dead one should. Three outages stopped work that did not depend on them, increments
waited 1.4 s for a dead origin, and on real machines one restart caused 40 changes of role.

Local runs shared 32 cores with a load average of 45 to 90.

## Outages

| Fault | Cause | Chosen | Rejected |
|---|---|---|---|
| Updates to a closed key saturate the engine while a region is down | Each was validated again every 5 ms, for 3.5 s. | They wait until finality passes their close timestamp. | `UNKNOWN` at once, which libraries would answer with retries. Not built. |
| A region that restarts during another's outage refuses rounds | It had announced watermarks past batches that it held only in memory. | A checkpoint 1 s after the other region refuses connections. | A delay in proportion to the store. It made a 6 s cut of a small cluster write checkpoints. |
| After `declare-destroyed`, a restart needs every replica | A removed member was the third holder, so only two unrestarted holders were a quorum. | The descriptor names two holders, and a quorum is both. Model-checked. | Ignoring any holder with incarnation 0. Such a holder can have voted, in a quorum whose third vote was never logged. |

Two waits remain for safety. A late update gets no refusal before finality, because another origin may have accepted a copy.
A region that restarts within about 12 s of a *silent* loss of another refuses global rounds: the batches that it forgot may have closed
any key. Only logging every region's urgent sections everywhere would end that.

## Closing a dead origin's stream

A loss of power resets no connection. A mirror now closes a stream whose origin has missed a probe and also a heartbeat that was due.
Either alone is common on a busy machine.

12 local replicas of one region, 30,000 updates a second; a failure group is frozen for 8 s, and then restarted. Nothing was refused.
The table has the worst second of four runs each. In one old run, no increment seems to have been in flight at a frozen origin.

| ms | Before | After |
|---|---|---|
| Acknowledgement p99 | 1,016; 36; 1,376; 1,376 | 279; 557; 245; 294 |
| Sealed p99 | 885; 983; 884; 1,015 | 360; 753; 589; 491 |

The target of 250 ms holds only if under 1% of a second's updates are in flight there. Here a third of the cluster fails.

## Roles

**First attempt, wrong.** An origin whose round trips exceeded 20 ms for 1 s was demoted, at most once in 10 s for each region. On 200
machines at peak, that gave 62 demotions in three minutes with two cuts and a power loss. In one region the role passed between the same
three replicas every 11 s: the load follows the role. Changes of role delayed acknowledgements by 300 to 1,100 ms.

The clients of a failed replica all moved to the next address, and a mirror learned of a demotion only from its next probe. Now:

- Only an origin that fails is demoted: it trails by 1 s, has an urgent backlog, or delays messages by 100 ms. It tells its peers at once.
- Busy origins get more origins. Those stay until the load falls, since their own effect ends the busyness.
- Each client has its own random order of substitutes.
- An increment is hedged only after a stall of 200 ms. Before that, a hedge is forwarded to the same slow origin.

These rules have run only in the simulator and on local processes.

The `load` example, 3 regions of 24, `--rate 1200000 --probe-rate 10 --update-weight 100 --key-count 3000 --cost-percent 130 --cache-mib 4`.
It sends no increments. Nothing was refused, and each figure is the worst second's p99 in ms:

| Fault | Acknowledgement | Threshold excess | Seal |
|---|---|---|---|
| None | 8 | 25 | 194 |
| Half the CPU at replica 0, an origin; at 12; at 23 | 12; 8; 8 | 29; 23; 27 | 195; 196; 195 |
| A failure group loses power for 8 s | 11 | 30 | 411 in the first second, then 196 |

With 2 regions of 24 and a million updates a second in each, 2.5 times the peak's share, the same faults never returned to normal: seals
reached 1 to 3 s, and the loss of power refused 1,200 updates. That load had no run without a fault, and was slow from its first second.

## Lag

A growing backlog does not show a replica that is far behind and gaining, or one whose batches do not arrive. Each replica now times
how long it takes to join as many bytes as two thirds of its peers had. Comparing timestamps would report an outage of another
region as lag. Counting peers that have a backlog themselves made the slowest third of an overloaded region turn its clients away.

## Seals

| Step of a seal at peak | Wait |
|---|---|
| Each origin appends a batch past the close timestamp | Up to a batch interval, 4 ms |
| Commit | A local round trip and a sync |
| Hub, relay, forwarder, origin | Up to half a hub's tick, 8 ms, and one trip between regions |
| Each origin appends a batch with its new watermark | The same three again |

The first round overlaps with the closing update's own trip only if clocks are level. Hybrid clocks converged on the fastest, less one
network delay, and drift alone opens that gap. Probe replies now carry the clock. With three simulated regions 150 ms apart and one clock
ahead, a seal took 480 ms before, and 360 ms after.

Any sealable update used to start a second of heartbeats at every origin. Now only a closed key does. The first seal after a quiet
second therefore takes three trips. Six local replicas, two updates a second, CPU in ms a second:

| | `MAX` | `FILL` that closes nothing |
|---|---|---|
| Before | 175; 188; 215 | 1,665; 1,727; 2,027 |
| After | 188; 194; 221 | 188; 191; 242 |

## Constants

Roles, closing and origins had 21 named constants, and have 13. Four of those, and the deleted ones, derive from two: a slow round trip, 20 ms, and the
time in which a working peer answers, 200 ms.

## Left

- A seal in a home region still passes a hub and a forwarder twice. Sending between origins directly costs them packets that they lack time for.
- An origin syncs its own and its mirrored batches separately. Merging them would hold each mirrored write for a turn. Not built.
- The Python client does not spread queries when it fails over, because it learns an address's region only by connecting.
