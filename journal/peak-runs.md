# Runs at peak on 200 machines

[Performance](../docs/performance.md) has the current figures. This file has what the runs showed on the way.

## With urgent sections

| Run | Finding | Consequence |
|---|---|---|
| `997af61`, one region of 40 and four of 3 | Origins used 1.45 cores: 3,000 packets a second each way, and 340 syncs. Machines saturate at about 1.6. | Origins lost their [tree roles](frame-path.md). |
| The same | BBR dropped a hub's window to 4 packets every 10 s, with up to 680 KB unsent. | Hubs rotate their connections. |
| The same | Threads waited 0.15 ms for a core at each wake-up. Four scheduling variants took turns every 4 s for 96 s. The median second's acknowledgement p99 was 51 ms by default, 53 with the engine at nice 5, 52 with 100 microsecond slices for the other threads, and 50 with the engine under `SCHED_BATCH`. | None was adopted. |
| The same | The benchmark's clients knew only three of a failure group's four origins. | They list ten. Earlier figures for twelve origins had that imbalance. |
| `380ea20`, a 6 s cut | 61,000 updates were refused, and single replicas were 5 s behind for 40 s. Clients hedged every query that waited for the backlog, and all failed over to the same origins. 62 origins were demoted in 3 minutes. | [Hedging, failover and demotion](slow-is-failed.md) changed. |
| `bbda704`, a cut of 5 minutes with eviction | Replicas were identical after 21 s, because installation waited for eviction. | [Repair goes first](cold-data.md), which gave 9.4 s. |

The run that was to time empty replicas measured nothing: its script restarted them while their ports were still in use.

## When every replica was an origin

A region then had one hub. Only the runs on 92 machines had few origins.

### Method

The figures are from separate virtual machines: AMD EPYC, 2 cores and 8 GiB a replica, and 25 load generators
of 3 or 4 cores. Their network is a tunnel with a 60,000-byte MTU that uses the replica's own cores. Round trips between regions
are 65 to 260 ms, with 0.1% loss each way. TLS is off unless stated.

These machines set a floor under every latency. An idle round trip within a region takes 1.7 to 2.9 ms, and 3 to 6 ms at
p99. A plain threshold query has a p99 of 36 ms at a quarter of the peak. The hosts are shared: the 200 machines were the faster
40 of 42 in each region, and three of them still lost over 30% of their time to the hypervisor.

```sh
latchdb bench preload --cluster cluster.json --keys 30000000 --rate 1000000 $GENERATOR_OPTIONS
latchdb bench run --cluster cluster.json --keys 30000000 --rate 2000000 --duration-s 25 --round-trip-ms peak \
    --send-interval-us 5000 --probe-rate 20 --answer-timeout-s 5 --output $INDEX.json $GENERATOR_OPTIONS
latchdb bench report --timeline *.json
```

[Benchmarking](../docs/benchmarking.md) explains the options. Load is open-loop, and every latency counts from the scheduled
time, so it includes up to 5 ms of waiting for the generator's next request. **Excess** is the time until a threshold
answer is readable at a replica, minus that update's one-way delay to it. A **miss** is a refusal, or no answer in 5 s.
Clocks were calibrated to 1.7 ms, and to 9 ms in the long runs. **Each figure is from one run.**

Figures are of `7e7f0de`, except those marked †. Those are of `fe1deae` to `a89a92b`, on other machines, before the present
state deltas and failover. Machines differ so much that the two sets do not show a gain.

### Other targets

| Measure | Target | Measured | |
|---|---|---|---|
| Threshold answer at 1% loss | One round trip more: 115 to 310 ms | 230† ms over all pairs of regions | Not shown for each pair |
| Sealed answer at 1% loss | 1 s | 931† ms | Met |
| One replica dies | Acknowledgement p99.9 100 ms; seals resume in 3 s | 119 ms, as without a fault; the slowest seal 1.1 s | Missed; met for seals |
| A failure group dies | The same | 0.7 and 1.6 s; sealed p99 3.7 s | Missed |
| Capacity | 4 million/s at those latencies | 2 million/s; 2.9† of 3 and 3.6† of 4 million/s acknowledged, the rest `OVERLOADED` | Missed |
| Overload without collapse | `OVERLOADED` | Holds when joins are the limit. With TLS, bursts of 1.5 million new keys/s saturated the network, and updates timed out†. [Its fix](broadcast.md#overload-of-the-network) was not run with that load. | Partly shown |
| Endurance | 30 minutes at peak, with bounded logs and queues | Logs under 550† MB in 30 minutes that did not end steady, and under 450 MB in [13 minutes](#endurance) that did | Partly shown |
| Identical state after a region is cut off at peak for 1 minute | 10 s | 10.6 s on 15 machines, before the last change; 10.4† s on 200 | Missed |
| The same with nearly every key changed | 10 s | 7.9 s on 15 machines; 13.4† s on 200 | Met on 15 only |
| The same after 10 minutes | 10 s | 11.3 s on 15 machines. On 200, 64 s while the peak continued. | Missed |
| An empty replica serves | 30 s | 15 s at peak, and 25 to 34 s for 13 at once | Met for one |
| Traffic into each replica | 16 bytes an update | 10.5 with faults; 14.5† into each region, with the second copy | Met |
| 1,000 replicas | The same guarantees | 50,000 updates/s acknowledged, no wrong answer, and equal digests after 2.8 s; answers take seconds | Met, without faults |
| Memory, hot keys, Valkey | | See [one region](single-region-runs.md) | |

The latency misses have two causes. An answer takes nine hops between machines, each of 3 to 5 ms under load and far more at
p99. And at peak the median replica's engine thread is busy 60% of the time, so a machine that loses a third of its CPU falls
behind. Two such machines are 1% of the answers.

### Latency against load

Milliseconds, as p50 / p99 / p99.9 / maximum, over 15 to 30 s. The first row is the 22 s before the first fault of the run with faults.

| Updates/s | Acknowledgement | Threshold answer, excess | Sealed answer |
|---|---|---|---|
| 2 million | 13 / 55 / 119 / 442 | 35 / 123 / 426 / 1,311 | 377 / 623 / 950 / 1,835 |
| 0.5 million† | 14 / 54 / 110 / 317 | 34 / 106 / 195 / 385 | 379 / 544 / 657 / 856 |
| 1 million† | 14 / 56 / 115 / 398 | 34 / 87 / 188 / 478 | 388 / 591 / 736 / 919 |
| 2 million† | 17 / 75 / 174 / 679 | 46 / 714 / miss / miss | 505 / 1,368 / miss / miss |
| 2 million†, with seven slow machines replaced | 17 / 77 / 194 / 637 | 44 / 183 / 1,152 / 1,812 | 476 / 1,176 / 1,775 / 2,232 |
| 3 million† | 26 / miss | 119 / miss | miss |
| 4 million† | 29 / miss | 132 / miss | miss |

![Latency against load, of the older commits](latency-against-load-200.svg)

On another set of such machines, `baseline` acknowledged 857,000 of 1 million updates/s, with a median excess of 447 ms.
[The journal](broadcast.md) compares versions on one set. It also compares one relay, two relays and parity
frames, in simulation.

| Variant at 2 million/s† | Acknowledgement p50 / p99 | Excess p50 / p99 | Sealed p50 / p99 |
|---|---|---|---|
| 1% loss | 17 / 77 | 51 / 230 | 497 / 931 |
| 80% of the load in one region | 15 / 71 | 41 / 130 | 436 / 646 |
| A quarter of the load on one counter | 15 / 64 | 40 / 152 | 457 / 807 |

Uniform keys were run only with [a region cut off](#convergence), and TLS only in a run with faults†, which took 10.5 s to equal digests. UUID names and
mostly new keys were measured in one region only, and 1,500-byte packets only on [27 replicas](fault-runs.md). An idle
replica's engine and peer threads use 3% of a core, and it writes nothing.

### Faults at peak

![Latency in a run with faults](faults-at-peak.svg)

| Second | Fault | Effect |
|---|---|---|
| 22 | A replica loses power, and restarts 5 s later | Sealed p99 1 s, and no other |
| 29 | A replica is wiped | None. It served 15 s after its start. |
| 36 | A failure group of 13 is killed, and restarts 8 s later | For 8 s, acknowledgement p99.9 1.6 s and sealed p99 3.7 s. The 13 took state deltas, and served after 25 to 34 s. |
| 68 | A failure group of 13 is paused for 10 s | For 4 s, acknowledgement p99.9 0.7 s and sealed p99 3.7 s |
| 88 | A region is cut off for 6 s | Seals resumed 14 s after the heal, and updates were refused meanwhile |

The last fault is the worst: many replicas fetched the same batches from the other side.

Of 230 million updates, 1.3% were refused, and 209 had an unknown outcome. 29,498 observations fell on replicas that were down, and
were not timed. The history of one key in 1,000 has 1,086,203 events, and **passes `latchdb check`**, with equal digests after 5.1 s.

### Endurance

The same cluster then ran for 670 s at peak, with one region cut off for the first 10 minutes. It acknowledged 1.34 billion
updates, refused 0.16%, all after the heal, and verified 335 million answers. The store grew from 1.7 to 2.2 GiB, as the
workload adds event IDs.

A run of 30 minutes† acknowledged 3.5 billion updates with bounded logs, but its cut-off region
[never caught up](state-deltas.md#one-delta-after-another). Of its 856 million verified answers, one was flagged as 28 ms premature,
because [a generator's clock had drifted](broadcast.md#a-premature-answer). No other run flagged an answer.

### Convergence

One of five regions was cut off at peak, with 30 million keys. Times are from the heal. Updates stopped within 2.5 s of it,
except in the last row. Equal digests confirmed each result 2 to 5 s later, which is the time of their scan.

| Machines | Cut | State delta into that region | Downloaded | Last replica identical |
|---|---|---|---|---|
| 15 | 60 s, before the larger socket buffers | 174 MB | 9.7 s | 10.6 s |
| 15 | 77 s, uniform keys | 360 MB, nearly the whole store | 5.5 s | 7.9 s |
| 15 | 10 minutes | 705 MB | 7.9 s | 11.3 s |
| 92, with 40 in that region | 58 s | 164 MB | 5.1 s | 7.7 s |
| 92, with 40 in that region | 77 s, uniform keys | 352 MB | 7.6 s | 12.9 s |
| 200† | 60 s | 180 MB | 5.9 s | 10.4 s |
| 200† | 77 s, uniform keys | 377 MB | 8.7 s | 13.4 s |
| 200 | 10 minutes, and the peak continues | 680 MB | 14 s in that region | Seals resumed after 34 s, and every replica was current after 64 s |

The runs on 15 machines are of `adff44c` and `2a5cc29`. A delta is bounded by the size of the store, which event IDs make grow.
These runs sent it uncompressed, and installed it only after its download. [The fault runs](fault-runs.md#convergence-on-nine-machines) have convergence against the length of the partition, with
fewer keys.

### 1,000 replicas

Five replicas ran on each machine, with 300,000 keys and 50,000 updates/s, for 12 s. Each had 0.4 core, including its share of the tunnel.

| For each replica | 1,000 replicas |
|---|---|
| Time from listening to serving, in a new cluster | Up to 5 s, among 20 replicas |
| Frames received† | 5 a tick of 20 ms, against 5 a tick of 8 ms with 200 replicas |
| Established connections, at one replica | 941 |
| Session token as text | 17 KB |
| Acknowledgement, p50 / p99 | 127 / 1,220 ms, with no update refused |
| Threshold answer, excess p50 / p99 | 465 / 4,252 ms |
| Sealed answer | A p50 of 3.2 s, and a third missed |

Connections grow with the size of the region, because every replica probes its whole region, and tokens grow with the cluster.

### Roofline

For one replica at peak. The limits are from small probes on such machines.

| Stage | Work per second | Limit | Measured |
|---|---|---|---|
| Ingest | 10,000 updates in 200 requests | 130 ns an update, and 2 messages a request: 0.04 core | 0.03 core, and its share of the tunnel |
| Commit | 200 batches, each with 2 messages and 2 syncs | One round trip and one sync: 3 ms | 8 to 12 ms in the replica; 0.05 core for the log |
| Broadcast | 19 MB in 600 frames; a forwarder sends as much | 0.12 core for the bytes, 0.06 for the messages | 0.34 core for all peer sockets and the tunnel |
| Join | 1.8 million updates, each touching 2 to 4 random pages | 31 ns each with huge pages: 0.06 core | 79 to 98 ns alone; 0.42 core for the whole engine |
| Query | 2,500 queries | 100 ns each: nothing | |
| Checkpoint | 30 million keys every 6 to 12 minutes | A scan of 36 ms, and 400 MB at 340 MB/s | A scan of 0.9 to 1 s alone |
| Repair after 10 minutes | 10,700 chunks of 64 KiB | 4.7 s to transfer at 150 MB/s, and 2 s to join | On 15 machines, 7.4 s with the scan, and 2.2 to 3.4 s |

The join is the largest gap. Much of its time is spent waiting for address translation, although the key table is on huge
pages. The likely cause is that the hosts back them with small ones.
