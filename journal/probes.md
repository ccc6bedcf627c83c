# Probes of what the machines allow

**Problem.** At peak, `b70c83b` had a threshold excess p99 of 325 ms and a sealed p99 of 1,275 ms, as medians of six runs. Its own runs could
not tell the cost of the design from that of the machines. These small programs can. They ran on AMD EPYC virtual machines, whose absolute figures
vary by up to a factor of two.

## The latency floor

[`floor-probe`](../experiments/floor-probe/README.md) sends requests that do no work. Those of four and six hops include one sync.

| p50 / p99, ms | 2 hops | 4 hops | 6 hops |
|---|---|---|---|
| Idle machines | 3 / 9 | 7 / 17 | 9 / 23 |
| Beside the peak load of `b70c83b` | 2 / 20 | 6 / 34 | 8 / 42 |

Spare CPU therefore lowers the floor too.

## The data path

[`path-probe`](../experiments/path-probe/README.md) has few origins and [two hubs](two-hubs.md), with no TLS, store or faults.

200 two-core machines as they came, the `peak` rates and network, runs of 20 s. Figures are p99 in ms: the median of three runs, and
the worst in parentheses. Variants within a table alternated. Unless stated, a join costs 80 ns and observed updates go first.

| Variant | Threshold excess | Sealed | Home region | Acknowledgement | Cores |
|---|---|---|---|---|---|
| **`--hubs`**, 6 origins a region | **53** (71) | **435** (479) | **97** (100) | **32** (65) | **0.72** |
| 12 origins, 6 ms batches | 60 (66) | 562 (597) | 98 (112) | 33 (40) | 0.81 |
| 40 origins, 9 ms batches | 71 (80) | 557 (817) | 175 (279) | 42 (55) | 0.95 |
| No hubs: origins send to every region's relays | 60 (110) | 471 (590) | 120 (164) | 44 (82) | 0.73 |
| `--disjoint-trees` | 64 (81) | 409 (722) | 108 (128) | 34 (65) | 0.87 |
| The same for observed updates only, `--bulk-interval-ms 100` | 53 (63); unobserved 149 | 361 (439) | 97 (122) | 39 (60) | 0.79 |

Later on the same machines, one relay's machine lost up to a third of its time to the hypervisor:

| Variant of `--hubs` | Threshold excess | Sealed | Home region | Acknowledgement | Cores |
|---|---|---|---|---|---|
| 230 ns, in arrival order | 134 (254) | 865 (2,876) | 312 (9,874) | 38 (43) | 0.97 |
| 80 ns, in arrival order | 79 (104) | 897 (2,144) | 192 (753) | 35 (35) | 0.74 |
| 230 ns, observed first | 67 (72) | 711 (724) | 119 (119) | 37 (38) | 0.97 |
| `--forward-updates`, one run | 150 | 2,203 | 436 | 45 | 0.77 |
| latchdb `b70c83b` with TLS, right afterwards | 406 (823) | 1,377 (3,170) | over 5,000 | 76 (108) | |

- For observed updates, priority gains as much as a join that is three times as fast. It does not replace that join: in two of the three runs at 230 ns,
  two replicas never caught up on the rest.
- Few origins gain most in CPU and home-region seals.
- A failing machine must lose its roles. But on another set of machines, assigning roles by a ranking that was minutes old gained nothing
  (single runs), so a fine rating is not worth its code.
- Origins use 1.0 core, and 1.35 when a region has three (one run, without hubs). Client packets are the likely cause.
- At 4 and 5 million updates/s, `--hubs` collapses; a hub then sends 80 to 100 MB/s. The best run at 5 million, on the other machines, had ranked roles and
  `--groups 1 --disjoint-trees --bulk-interval-ms 100`, which spreads the bytes over 30 trees: 91, 528, 174 and 74 ms, with five replicas behind in unobserved updates.
  With hubs and fixed roles, separate trees left 42 replicas behind. So 5 million is not shown to be reachable.

`--transfer-mb N` copies from one replica to all 40 of another region, in stripes over new connections, and installs nothing. Over three
receiving regions, the slowest replica had 210 MB after **3.1 s** (one run), and 700 MB after **7.2 and 7.4 s**. That is 1.3 s plus 120 MB/s.

## The apply path

The patches are in [`apply-prototypes`](../experiments/apply-prototypes/README.md).

The benchmark replays the `peak` schedule as encoded frames through the real `Replicator` and `Store`, with 30 million keys. On one
shared machine, an update costs **132 ns** when frames arrive in real time, and 92 ns back to back. The bare table probe costs 55 and
30 ns. So measure with pacing. The two-core machines take about 230 ns.

| Stage | ns |
|---|---|
| Table probe | 39 |
| Joins | 24 |
| Work for each batch: inbox, stream table, cache | 20 |
| Decoding | 14 |
| Allocation and copying | 14 |
| Second-level prefetch | 10 |
| Hashing, dots, triggers, change tracking | 9 |

A checkpoint nearly doubles the back-to-back cost while it runs.

| Change by itself | Paced time against the baseline, three runs | Limits of the patch |
|---|---|---|
| None | 1.06, 1.07, 1.05 | |
| `frame-path`: no copy, no inbox, whole frames cached | 0.82, 0.75, 0.83 | Repair cannot read its cache |
| `inline-table`: name and value in one 32-byte slot | 0.89, 0.80, 0.85 | Fixed capacity, short names, no queries or snapshots; 64.5 bytes a key |
| Batches four times as large | 0.89, 0.84, 1.00 | |
| `columnar` batches | 1.11, 0.92, 1.03; but 6.7 bytes an update instead of 8.7 | Numeric names only; fails one truncation test |
| `combined`: the three patches, and slots filled in place | 0.63, 0.60, 0.55 | |

Every variant ended with the baseline's digest. `no-gain/` holds those that were within the noise or worse, including hashes and
coalescing at the origin, deeper prefetch, a cache of hot counters, and a separate table of event IDs.

## Deferred joins

[`deferred-join-probe`](../experiments/deferred-join-probe/README.md) buffers increments by hash partition, so that several share one page
walk. A read must then scan its partition's buffer. One run on a heavily loaded machine, with Zipf 1.0, gave 240 ns for an immediate
increment. With 500,000 pending it gave 116 ns and 12 microseconds a read, and with 2 million, 69 ns and 24 microseconds. The peak has one query
for four updates, so the design gains no throughput.

It is also wrong: pending increments do not commute with the absolute columns of a state delta. The real store gave 50 for 51, and 90 for 50.
