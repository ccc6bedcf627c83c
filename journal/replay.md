# Replaying short cuts

## Problem

At 200 replicas at peak, a region that was cut off for 6 s caused 4.8 million refusals, and 30 s of slow answers.

1. After one second without progress, every member fetched the backlog from the other region, so a batch crossed about 70 times.
2. To avoid that, a large region switched to a state delta at a quarter of the usual backlog. A delta pauses regions.
3. The batches that queued during the pause kept each engine busy for over 0.5 s, which was the definition of overload.

## Design

- **A tree for each stream.** A hash of the stream and the member orders the region. The root fetches across regions. Every
  other member asks its parent, which keeps the fetch until it has the batches. Each stream has its own root, and so its own
  connection. No message was added, and the tree does not depend on broadcast's roles.
- **Chunks.** A fetch of up to 8 MiB is answered in chunks of 256 KiB, each of which renews its timeout.
- **Growth, not size.** Broadcast bytes raise a deficit, and applied bytes lower it. Fetched bytes do not raise it. A replica
  is backlogged once the deficit has stayed above 0 for 0.5 s.
- **64 MiB for each region** are replayed, instead of 64 MiB for all. That is 17 s at peak, and fits the cache. The value is
  reasoned, and was not compared with others.

Not built: children that poll their parent, which costs two packets every 40 ms for each stream; and sending the backlog down
the broadcast tree, where it would queue ahead of live frames in a lane that drops messages beyond 8 MiB.

## Measurements

Simulated runs use the `load` example with `--update-weight 100`. They are deterministic, and each ran with one seed.

| Isolates | Run | Before | After |
|---|---|---|---|
| The tree | 2 regions of 7, 400,000/s, no costs, cut for 4 of 7 s: kB/s from other regions | 647 | 418 |
| | The same, seal p99 in the second after the heal | 232 ms | 289 ms |
| Growth | 2 regions of 3, 2 million/s, cost 140, cut for 2 s, no delta in either: refusals | 1,089,700 | 0 |
| All | 2 regions of 7, 400,000/s, cost 800, cut for 4 s: refusals | 141,200 | 0 |

"After" in the growth row also has two hubs, and the tree. The last row had 8,200 refusals once two hubs had landed.
Chunks were not measured by themselves.

With 3 regions of 13 at 2 million/s, and a cut of 6 s, the isolated region lacks about 80 MB:

| Build | Cost | Refusals | Worst acknowledgement p99 | Seals over 5 s, of 3,600 |
|---|---|---|---|---|
| One hub, state delta | 140 | 1,118,100 | refused | 1,177 |
| Two hubs, few origins, replay | 140 | 66,300 | refused | 3,259 |
| The same | 100 | 0 | 128 ms | 1,760 |
| The same, origins and hubs as leaves | 100 | 0 | 51 ms | 2,097 |

- The second row does not isolate the cut. With two hubs, that cluster is overloaded without any fault: its forwarders need
  116% of a core for the network, and it refused 86,700 updates in 7 s.
- **Answers are not normal after 3 s.** In the third row, the seal p99 is still 3 s in the sixth second after the heal. The joins of
  80 MB take 1.8 s, and half of the engine is free, so 3.7 s is the least possible. Refusing updates used to free the other half.
  Only urgent sections, which would join 8% of the bytes first, or cheaper joins can meet the target. [urgent-first.md](urgent-first.md) continues from here.
- A failure group of 5 that lost power for 8 s, at cost 100, caused no refusal. The worst acknowledgement p99 was 94 ms. The threshold
  excess p99 stayed between 270 and 560 ms from the fourth second to the end of the run, 6 s after the restart.

On 15 real processes in 3 regions at 400,000/s, on a machine with five runnable threads for each core, one run each:

| Build | Seconds after the heal with a seal p99 over 1 s | Worst acknowledgement p99 | Refusals after retries |
|---|---|---|---|
| `b70c83b` | 5 | 3.1 s | 0 |
| Two hubs, replay | 1 | 1.0 s | 0 |
| With few origins too | 2 | 0.7 s | 0 |

## Wrong guesses

- **Origins and hubs should be leaves**, since seals wait for them (`experiments/replay/busy-leaves.patch`). In a region of 13, origins
  have the least network load, and the five other members are forwarders, which then needed up to 213% of a core. Acknowledgements
  gained, and the replay ended later. It was not tried in a region of 40.
- **Only long gaps need care.** A gap of a few large batches crossed three times, because a member had not heard the relay's
  gossip within a second. A member now asks the relay before it asks another region.
- **The first real runs showed slow answers for over 10 s.** Status showed every replica current after 1.1 s. The benchmark's observer
  had fallen behind, and 5 probes a second instead of 100 removed the effect.

`GraceEstimator` stays. It handles late frames under overload, which replay does not change, and its removal was not measured.

## Seals in the second after a heal (open)

`seals_take_under_250_ms_in_the_second_after_a_heal` fails because its replicas have almost no network capacity to spare. Without any fault, their network
cores are 85% busy on average, and the busiest 99%. The backlog gets only the rest, and a seal needs all of it at every origin. A replica receives
27 MB/s for 17 MB/s of new batches, because both relays of a region of three pass on nearly every entry.

Each row has the slowest seal of that second for seeds 0 to 5, in ms, and the traffic of seed 0.

| Variant | Slowest seal | MB/s received |
|---|---|---|
| Unchanged | 434, 676, 604, 199, 531, 298 | 24.1 |
| The second relay waits 5 ms | 203, 252, 342, 244, 198, 525 | 22.8 |
| It waits 20 ms | 305, 226, 164, 260, 242, 196 | 21.0 |
| Each relay sends half at once, and the rest after 5 ms (`experiments/replay/delayed-duplicates.patch`) | 194, 267, 185, 269, 212, 361 | 22.6 |
| The same after 20 ms | 163, 259, 242, 155, 195, 171 | 21.0 |
| The same after 16 times the excess of the local round trip over 1 ms | 330, 562, 214, 189, 532, 180 | 21.8 |

None was adopted. None meets 250 ms on every seed, and a fixed delay adds that much to every answer whose first copy needs a retransmission. The
average round trip was the wrong signal: it follows the load over 10 s. A delay that applies only during a replay was not tried.

Five regions of 13 at peak, with `--cut-s 6 --cost-percent 100 --cost-spread-percent 30 --shared-cores` and one seed, refused nothing. The seal p99 was
3.1, 2.0, 1.0 and 0.3 s in the first four seconds after the heal, and the worst acknowledgement p99 13 ms. The simulator has been optimistic before,
and 200 machines were not measured again.
