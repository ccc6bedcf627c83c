# Two hubs

**Problem.** With [one hub a region](broadcast.md#a-hub-for-each-region), a batch passed a collector, the hub, a sender, a relay and a
forwarder, and waited for up to five ticks. A pause of the collector, the hub or a forwarder delayed every answer behind it.

**Decision.** Two hubs in opposite phases, each with its own relays and forwarders. A forwarder drops what the other one has sent.
The design is that of [the path probe](probes.md#the-data-path), except that the probe's hubs share their forwarders.

## Simulated peak

**Every figure in this section is simulated**, from one run of 3 s. One packet lost on both paths at once moves the p99.9 of such a run,
and its sealed p99, by over 100 ms, so only large differences count. Times are in ms.

```sh
cargo run --release -p latchdb-simulator --example load -- --rate 2000000 --update-weight 100 --cost-percent 100 --duration-s 3 --probe-rate 200
```

| Origins a region | Variant | Excess p50 / p99 / p99.9 | Sealed p50 / p99 | Messages/s | MB/s received | Network core |
|---|---|---|---|---|---|---|
| 40 | [One hub](../experiments/broadcast/one-hub.patch) | 29 / 325 / 641 | 762 / 1,294 | 3,585 | 24.5 | 0.63 |
| | Two hubs | 49 / 204 / 1,024 | 890 / 1,244 | 2,185 | 26.8 | 0.61 |
| 6, updates forwarded | Two hubs | 25 / 62 / 205 | 318 / 516 | 2,086 | 26.3 | 0.57 |
| | [Shared forwarders](../experiments/broadcast/shared-forwarders.patch) | 25 / 43 / 143 | 304 / 375 | 2,101 | 24.6 | 0.54 |
| 6, updates sent to them | Two hubs | 23 / 36 / 42 | 299 / 331 | 1,771 | 26.3 | 0.55 |
| | Relays drop overtaken frames | 23 / 36 / 134 | 303 / 466 | 1,767 | 26.1 | 0.55 |
| | That, with shared forwarders | 22 / 35 / 40 | 300 / 329 | 1,754 | 24.3 | 0.52 |

Two hubs alone save 39% of the messages and little else. Without collectors, 40 origins must wait for a tick of 12 ms, and the median
gets worse. The design needs few origins.

Dropping overtaken frames saves under 1% of the bytes at this loss rate, and no latency that these runs resolve. It stays because it
removes a burst: after one lost packet, a relay sent up to a round trip's frames to each of its forwarders at once.

The next runs have no loss. Instead, a temporary change paused each replica for 5 to 50 ms, about every 2 s.

| Variant | Excess p50 / p99 / p99.9 | Sealed p50 / p99 | MB/s received | Network core: mean, busiest but hubs |
|---|---|---|---|---|
| Shared forwarders | 23 / 58 / 73 | 304 / 354 | 24.4 | 0.52, 0.85 |
| Two trees for every forwarder | 24 / 57 / 74 | 305 / 356 | 27.4 | 0.57, 0.97 |
| **One tree for a relay, two or three for the others** | 23 / 58 / 73 | 301 / 353 | 25.8 | 0.54, 0.77 |
| That, with phases left to chance | 26 / 62 / 91 | 310 / 362 | 32.1 | 0.65, 0.90 |

I expected separate forwarders to shorten the tail under such pauses. They did not, probably because the pauses of origins and of the answering replica
set it. They cost 6% more bytes. They stay because a dead shared forwarder stops a region's frames to its column until a probe is
overdue and the gap is fetched, while a dead separate one costs half a tick.

## A lost failure group

Simulated once each, with `--region-count 3 --rate 300000 --failure-count 14 --loss-per-mille 0` and the other options above.

| Variant | Excess p50 / p99 / maximum, ms | Slowest seal, ms | Fetched batches/s |
|---|---|---|---|
| One hub, 40 origins | 18 / 509 / 904 | 1,173 | 251 |
| Two hubs, 6 origins (`98925af`) | 13 / 23 / 29 | 894 | 0 |

Seals still wait until the streams of the lost origins are closed.

## Local processes

Three alternating runs of 4 s each, with every replica an origin, on a machine whose load average was four times its cores. They resolve
no difference in CPU. Each cell lists the three runs.

| Cluster, updates/s | CPU seconds, one hub | Two hubs | Threshold p99 in ms, one hub | Two hubs |
|---|---|---|---|---|
| 1 region of 24, 20,000 | 42.6, 40.9, 42.7 | 38.4, 42.7, 45.8 | 266, 377, 151 | 2,617, 130, 72 |
| 3 regions of 3, 20,000 | 19.3, 24.8, 23.8 | 23.3, 24.0, 20.3 | 48, 38, 61 | 32, 61, 97 |
| 1 region of 3, 300,000 | 7.4, 7.6, 7.2 | 8.0, 7.0, 7.0 | | |

The run with 2,617 ms had a sealed p99 of 750 ms, and a seal needs several broadcasts. Its cause is probably the load generator.

## Overload of the network

The echo's timeout and its second transmission are gone, but an origin still counts the bytes that have not come back. Nothing else tells it
that a hub or a forwarder is saturated. The region's origins share 2 MiB, since 64 KiB each would be only 100 ms of one of six origins.

Simulated, with `--region-count 2 --region-size 18 --rate 600000 --update-weight 100 --cost-percent 100 --packet-bytes 1500`:

| Variant | Updates/s applied at a replica | Refused in 10 s | Fetched batches/s |
|---|---|---|---|
| One hub, 18 origins | 356,000 | 1,499,000 | 156 |
| Two hubs, 18 origins | 336,000 | 1,127,000 | 955 |
| Two hubs, 6 origins | 377,000 | 1,529,000 | 37 |
| The same with shared forwarders | 408,000 | 1,309,000 | 97 |

All keep working and refuse the excess, but in all of them most seals take over 5 s.

## What went wrong

- **The first trees were not disjoint.** One hub's relay was the other's forwarder, so its loss delayed a column by 280 ms. A test that cuts
  each replica off in turn found that.
- **Heartbeats followed only the hub's tick.** With a longer tick at the origin they filled the log for nothing.
- **A rating without memory is useless to repair.** Without any `Slow` rating, and with one that ended at the next prompt reply, a slow replica
  served a state delta itself. One threshold, held for 10 s, replaces the ranking against the region's median.

## Not built

[The path of a frame](frame-path.md) takes these up.

- **Fewer connections at a learner.** Probes are bounded at about 20 a second beyond origins and neighbors, but they and gossip still reach the
  whole region often enough to keep every connection open. An origin could report a hash of its view of the region, and a learner whose own
  matches could pause its other probes. Gossip would then need fixed partners, and each other region fewer contacts.
- **Forwarding encoded frames.** A relay decodes a frame and encodes it once for all its forwarders.
- **More hubs for more bytes.** One hub a region was split above about 10 MB/s. Each of the two now sends all bytes ten times with 200 replicas,
  which is 0.8 of a simulated network core at peak. That limits capacity.
