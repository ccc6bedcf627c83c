# Runs of one region, up to 0.2.0

[Performance](../docs/performance.md) has the current figures.

Three replicas of two cores each carry the peak workload, 2 million updates/s on 30 million keys, with a p99
acknowledgement of 8.1 ms. They acknowledge 14 times as many durable increments as Valkey did in its best trial.

All figures come from 32-core AMD EPYC virtual machines with 125 GiB of memory. The replicas are pinned to their own
cores, talk over loopback, and share one virtual ext4 disk. Runs last 3 s unless stated. Latencies are in
milliseconds, and open-loop ones include up to 2 ms of waiting for the generator's next request. No run had a wrong answer.
Each section names its commit. [Benchmarking](../docs/benchmarking.md) describes the workload.

| Target | Measured | |
|---|---|---|
| Acknowledgement p99 of 10 ms at 2 million/s | 7.3, 8.1 and 8.2 | Met |
| The same during checkpoints | 8.4, 8.4 and 8.6, over 20 s with two or three checkpoints | Met |
| That latency at 4 million/s | The rate holds, with a p99 of 12, 14 and 15; 12 at 3 million/s | Missed |
| `OVERLOADED` beyond capacity, without collapse | 5.5 to 6.9 million/s of 8 million/s offered; p99 174 to 231 | Met |
| 5x Valkey's updates through the client library | 14x its best trial | Met |
| 2x through plain commands | 12x its best trial | Met |
| 2x for queries, at each system's best settings | 4.8x through the client library, 3.8x through RESP | Met |
| The same with 12 connections of 250 | 2.7x and 1.9x | Missed through RESP |
| A hot key at 50,000/s moves p99 by under 10% | 4.9 to 5.5, which is 13% | Missed in two of three runs |
| A hot key holds at 500,000/s | The rate holds; p99 rises to 6.9 | Met |
| 64 bytes a `counter` or `max` key | 46 with a name such as `shots:player:12345678` | Met |
| 8 bytes an event ID, plus a small overhead | 8.0 to 8.9 | Met |

The last two rows are from earlier benchmarks of [the store](key-table.md) and of
[tallies](large-values.md). After the preload a key takes 59 bytes on average, or 91 with UUID names, against
99 at `baseline`.

## Against 0.2.0

The other figures on this page, and those of [many machines](runs-before-0.4.0.md), are from releases up to 0.2.0. Later fixes log redundant
updates and hash each key twice. These runs alternated between the two commits, with the command of the next section and the further step `'run --rate 8000000'`.

| Commit | Acknowledgement p99 at 2 million/s | Acknowledged of 8 million/s, in millions |
|---|---|---|
| `5f79c8a` (0.2.0) | 7.6, 8.9 and 9.1 | 3.6, 4.8 and 5.0 |
| `bf863d9` | 7.5, 8.2 and 8.8 | 3.5, 4.1 and 4.1 |

The same runs included two regions of three replicas without a proxy, with 3 million keys and `bench run --rate 2000000` for 5 s. The
acknowledgement p99 rose from 6.4-7.0 ms to 6.8-7.3, and that of threshold answers from 9.5-9.8 ms to 10.1-10.3.

## Latency against load

```sh
benchmarks/measure_region.py --directory /path/on/a/real/disk --dataset-arguments='--keys 30000000' \
    --run-arguments='--warmup-s 1 --duration-s 3' 'preload --rate 5000000' 'run --rate 2000000'
```

Each cell is the median of three runs, with the worst in parentheses. The two commits alternated on one machine, each with
its own load generator. The runs at 2, 1, 3, 4 and 8 million/s followed one preload in that order, and the 20 s run had its own.

| Commit | Updates/s | Acknowledgement p50 | p99 | Threshold answer p99 | Sealed answer p99 | Engine CPU | Checkpoints |
|---|---|---|---|---|---|---|---|
| `baseline` | 2 million | 9.4 (14) | 23 (36) | 23 (42) | 49 (79) | 89% | 3, 3, 3 |
| `ddd255d` | 1 million | 3.0 (3.1) | 5.9 (6.0) | 7.0 (7.0) | 14 (14) | 31% | 0, 0, 1 |
| `ddd255d` | 2 million | 3.7 (3.7) | 8.1 (8.2) | 9.1 (9.2) | 15 (17) | 46% | 0, 0, 0 |
| `ddd255d` | 2 million for 20 s | 3.8 (3.8) | 8.4 (8.6) | 9.3 (9.4) | 16 (16) | 45% | 3, 2, 3 |
| `ddd255d` | 3 million | 5.1 (5.2) | 12 (14) | 12 (12) | 23 (24) | 57% | 0, 0, 0 |
| `ddd255d` | 4 million | 6.2 (6.3) | 14 (15) | 14 (15) | 24 (26) | 86% | 3, 2, 1 |

The last column counts the checkpoints of all three replicas in each run. Every run of `baseline` had some, so compare it
with the 20 s row too. The preload took 9 s, against 16 s.

![Acknowledgement latency against offered load](data/latency-against-load.svg)

Each machine touched 40 GiB beforehand. Without that, two first runs of earlier commits on new virtual machines had
a p99 of 72 and 95 at 2 million/s, probably because the host maps memory on its first use. The host matters in other ways
too: `baseline` had a p99 of 51 (72) on another machine, and `2173a61` had 8 on one, 13 on another, and 60 in a run in which
the host withheld 18 s of CPU. It withheld under 1 s in each run of `ddd255d` and `67a7e07`.

The engine thread is the limit. With three replicas, each also validates a third of the updates and logs all of them.

## Overload

`'run --rate 8000000'` on 30 million keys. The latencies are those of acknowledged updates. The other updates got
`OVERLOADED`, and none was `UNKNOWN`.

| Commit | Runs | Acknowledged, million/s | p50 | p99 | Maximum | p99 of 2 million queries/s |
|---|---|---|---|---|---|---|
| `ddd255d` | Three of 3 s | 6.9, 6.8, 5.5 | 60 to 63 | 174 to 191 | 538 | 74 to 93 |
| `67a7e07` | One of 30 s | 5.9 | 65 | 231 | 541 | 80 |

A closed loop is also refused if it keeps more than about 50 ms of work queued. The Rust client retries within a
budget, but a plain RESP client sees the errors. That happened in single runs with 96,000 and 384,000 commands in flight.

## Endurance

This run predates `8c288d4` and the other figures, and its store took more memory.
One `latchdb bench run --keys 30000000 --rate 2000000 --duration-s 1800`, on three unpinned replicas, acknowledged 3.57
billion updates and verified 902 million answers. The machine also ran builds, tests and the simulator, with a load average
above 40. So 1.0% of the updates were refused or timed out, and the run shows no steady latency: the p50 was 7.3, and the p99
of acknowledged updates 393.

Sampled every two minutes, the log stayed under 800 MiB over 71 checkpoints, and the counts of writers and streams were
constant. The store grew evenly from 2.8 to 4.3 GiB, as the workload added event IDs and 578,000 keys.

## Against Valkey

```sh
benchmarks/compare_valkey.py --directory /path/on/a/real/disk --duration-s 3
```

These are from `ddd255d` and Valkey 9.1.0. The load is Zipf 0.99 over a million counters, at equal durability and each
system's best settings. Only acknowledged updates count. Short queries have nine runs, and the other loads three.

| Load | System | Connections x pipeline | Median per second | Range | Median p99 | Ratio |
|---|---|---|---|---|---|---|
| Updates | Valkey | 48 x 2,000 | 0.43 million | 0.40 to 0.61 | 344 | |
| | Client library | 24 x 16,000 | 9.0 million | 8.9 to 14.2 | 77 | 21x |
| | RESP | 24 x 16,000 | 8.2 million | 7.9 to 12.4 | 87; over 1% failed in the slowest run | 19x |
| Unpipelined updates | Valkey | 2,400 x 1 | 41,000 | 20,000 to 51,000 | 81 | |
| | RESP | 2,400 x 1 | 150,000 | 147,000 to 180,000 | 31 | 3.7x |
| Queries | Valkey | 24 x 16,000 | 6.6 million | 5.8 to 6.9 | 87 | |
| | Client library | 48 x 2,000 | 32.1 million | 27.0 to 32.5 | 7.5 | 4.8x |
| | RESP | 24 x 16,000 | 24.9 million | 21.8 to 25.9 | 29 | 3.8x |
| Short queries | Valkey | 12 x 250 | 4.2 million | 3.1 to 4.5 | 1.5 | |
| | Client library | 12 x 250 | 11.0 million | 8.2 to 12.4 | 0.9 | 2.7x |
| | RESP | 12 x 250 | 8.0 million | 6.6 to 8.9 | 1.0 | 1.9x |

- **Updates.** Valkey's best trial on any machine was 0.66 million updates/s, and the targets table uses the ratios to
  that. At 12 x 250 the ratios were 9.0x and 8.8x, in one trial each.
- **Short queries.** The nine runs are three comparisons, in which the client library had 2.6x, 2.8x and 2.8x, and RESP
  2.16x, 1.90x and 1.97x. Against Valkey's best trial on this machine, 4.9 million, the ratios are 2.2x and 1.6x.
  Four connections a replica are bound by [their round trip](query-latency.md).

## Other workloads

This section and the next two are from `67a7e07`. Give each step to `benchmarks/measure_region.py`. The open-loop runs have
6 million keys. Cells are the median of three runs, with the worst in parentheses. The `baseline` columns are from another
machine.

| `run --rate 1000000` | Acknowledgement p50 | p99 | p99 at `baseline` |
|---|---|---|---|
| `--leaderboard-rate 0` | 2.8 | 4.9 (6.2) | |
| `--leaderboard-rate 50000` | 3.0 | 5.5 (6.1) | |
| `--leaderboard-rate 500000` | 3.5 | 6.9 (7.6) | 8.5 (8.6) |
| `--leaderboard-rate 0 --hot-counter-rate 500000` | 3.1 | 6.2 (6.8) | |

Updates to the hot key share requests with the others, so these latencies cover both. The second row adds 5% to the load,
and the last two 50%. At 50,000/s the p99 moved by +13%, -1% and +12% in the three pairs of runs. Without a hot key it ranged
from 4.7 to 6.2, so three runs do not measure that effect precisely.

| `run --rate 2000000` | Acknowledgement p50 | p99 | Engine CPU | p99 at `baseline` |
|---|---|---|---|---|
| Default | 3.5 | 7.5 (8.6) | 43% | |
| `--distribution uniform` | 3.7 | 7.6 (8.6) | 47% | |
| `--new-key-percent 90` | 4.2 | 8.0 (8.1) | 58% | 46 (130) |
| `--names uuid`, one run | 4.0 | 8.3 | 53% | |
| TLS and tokens, with `--start-arguments=--tls`, one run | 3.6 | 8.4 | 39% | |

| Step, one run each | Result |
|---|---|
| `saturate --interface resp --connections 10000 --pipeline 1` | 133,000 updates/s, p50 71, p99 150 |
| The same with 240 connections | 86,000 updates/s, p50 2.6, p99 5.4 |
| `saturate --interface client-calls` | 3.5 million single calls/s, p99 14 |
| `waiting` | A million queries in requests of 10: posted in 0.3 s, decided and answered in 3.3 s, p99 20 |
| `waiting --queries-per-request 1` | 1.9 s and 6.3 s, p99 25. The replica had 451 MiB resident 7 s later. |
| `idle` | 1.0% of a core and no disk writes; 16 MiB resident when empty |

## Commands

`commands` and `commands --pipeline 100` use one connection with one request in flight, so they measure round trips.
Figures are commands per second, from one run of 200 requests each.

| Commands | RESP | Client | RESP, 100 at a time | Client, 100 at a time |
|---|---|---|---|---|
| `TALLY`, `INCRBY`, `MAX`, `MIN`, `SADD`, `SCORE`, `SEAL`, `FILL` | 1,300 to 1,500 | 1,300 to 1,500 | 101,000 to 125,000 | 100,000 to 123,000 |
| `ATLEAST`, `ATMOST`, `CONTAINS`, `PROGRESS`, `FILLED`, `RANK`, `CONFLICTS` | 5,700 to 8,200 | 5,000 to 6,600 | 496,000 to 658,000 | 466,000 to 546,000 |
| `ALLOF`, `ANYOF` | 6,300 to 7,700 | 6,200 | 383,000 to 390,000 | 382,000 to 390,000 |
| `FINAL .. WAIT` | 7,000 to 7,100 | 6,000 to 6,400 | 86,000 to 87,000 | 400,000 to 419,000 |
| `FEED .. COUNT 10` | 4,900 | 4,700 | 24,000 | 21,000 |
| `FEEDACK` | 1,200 | 1,200 | 97,000 | 107,000 |

A RESP pipeline runs its `WAIT` commands one at a time, so that its answers never move backward.

## More cores

`--cores-per-replica` with `saturate --connections 48 --pipeline 2000`, in millions per second, from one run:

| Cores | Updates, client | Updates, RESP | Queries, RESP |
|---|---|---|---|
| 2 | 9.7, and 9.4 with TLS | 8.0 | 20.0 |
| 4 | 10.3 | 9.2, and 1.0% failed | 25.1 |
| 8 | 11.5 | 10.6 | 30.4 |

Four times the cores give 18 to 52% more, because [one thread joins every update](join-threads.md).
