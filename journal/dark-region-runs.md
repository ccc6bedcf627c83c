# Runs of a long outage, of acknowledgements and of the cost of spanning members

A build of 0.4.0 from shortly after `7caa820c`, without TLS, with its data in tmpfs, so no run measures a sync. Each cluster had 20 replicas in five
regions, on 10 or 12 cores of a busy machine with 32. The replicas alone took 7 to 8 cores, even at 20,000 updates/s. **Every latency therefore includes
waits for a core.** The load average is that of the whole machine. Latencies are p50 / p99 in ms.

## An outage with the updates of 12 hours

```sh
benchmarks/measure_dark_region.py --scenario long --long-outage-s 720 --log-limit-mib 2 --probes-per-s 4 \
    --rate 60000 --memory-limit-mib 64 --duration-s 40                   # Run 1
benchmarks/measure_dark_region.py --scenario long --long-outage-s 720 --log-limit-mib 2 --probes-per-s 4 \
    --rate 120000 --memory-limit-mib 32 --duration-s 30 --keys 100000    # Run 2
```

Both ran on 10 shared cores. The hours are in proportion to the log limit, which was 1/1,024 of its default. The memory limit was only 1/64 and 1/128 of
4 GiB, and no timer was scaled, so anything that grows with time had 12 minutes.

| | Run 1 | Run 2 |
|---|---|---|
| Equivalent hours at peak | 6.1 | 12.3 |
| Acknowledged updates; failed after retries; wrong answers | 46.8 million; 0; 0 | 92.4 million; 0; 0 |
| `log_full` refusals at the survivors, after the preload | 88, around the heal | 15,809, evenly over the run |
| us-east sealed rounds after the heal, from one state delta | 1.8 s, 11.6 MB | 2.0 s, 13.8 MB |
| Threshold excess of the whole run | 55 / 264 | 52 / 295 |
| Intervals of 2 s with a threshold excess p99 of 250 ms or more | 144 of 390 | 217 of 385 |
| Intervals of 2 s with a sealed p99 of 1 s or more | 1 | 6 |

Each cell has the sealed answers at the survivors, their largest store and largest process in MiB, and the load average.

| Period | Run 1 | Run 2 |
|---|---|---|
| Before the cut | 567 / 977; 23; 120; 153 | 348 / 523; 10; 94; 164 |
| 0 to 180 s | 408 / 628; 30; 145; 185 | 379 / 521; 19; 130; 114 |
| 180 to 360 s | 412 / 621; 34; 154; 192 | 398 / 588; 22; 166; 154 |
| 360 to 540 s | 437 / 853; 39; 180; 213 | 533 / 842; 22; 175; 249 |
| 540 to 720 s | 409 / 721; 43; 187; 199 | 527 / 787; 22; 179; 238 |
| After the heal | 351 / 571; 43; 192; 194 | 349 / 727; 22; 198; 213 |

- **The store is flat once it evicts.** It grows with new wins and rounds until 70% of its limit, which only run 2 reached, after 280 s. No log exceeded
  1.5 MiB in the samples of the cut.
- **The process is not shown to be flat.** With a flat store, the largest ordinary replica grew by 24 MiB in 200 s, and by 5 MiB in the next 240 s. The largest
  spanning member grew by 27 MiB in the last 320 s. `allocator.rs` returns no free memory while a region is unreachable, nor for 60 s afterwards, and it
  prefaults a quarter of the store. In run 2 the script was paused for 75 s at its end, to observe that purge: the idle processes fell from 198 to 165 MiB, and
  from 163 to 130. So retention explains 33 MiB, and a slow leak is not excluded. No run without a cut was made for comparison.
- **The refusals are probably an effect of the scale.** Statistics are shed from 80% of an origin's share of the log, and checkpoints are requested at 40%.
  In run 2 that left about 270 KiB, or a few seconds, and a replica wrote a checkpoint every 1.3 s. The default limit leaves 1,024 times as much. No surviving spanning
  member refused an update during either cut. The first 21 s of run 1, with its unpaced preload, had 163,000 `log_full` and 11,500 `backlogged` refusals.
- **Threshold answers were not normal,** on cores that other jobs saturated. These runs cannot decide that part of the target.

## Where an acknowledgement's time goes

Beyond the round trip to the nearer mirror, an update takes these steps:

1. The client's replica forwards it to the spanning member of its site.
2. It waits for a batch. The interval is 3 ms here, and 4.1 ms with 205 members.
3. The origin syncs, and then the mirror does, one after the other.
4. The batch waits for a hub's tick of 12 ms, in two phases, and passes a relay and, in a large region, a forwarder. The client's replica replies only
   when it has applied the batch (`Forwarder::resolve_replies`). A spanning member does not use `broadcast_tick_us` for its batches.

A temporary script started the cluster of the `steady` scenario with 20,000 updates/s, 30,000 keys and a send interval of 5 ms. For 12 s it sent 40 single
updates a second of each kind below, and no query. The settings alternated, on 12 reserved cores, at a load average of 166 to 229. The first two columns are above the floor.

| Setting | Win, through an ordinary replica | Win, sent to the spanning member | Ordinary keyspace | Cores of a spanning member |
|---|---|---|---|---|
| Default | 22 / 49, 22 / 57, 16 / 36 | 13 / 38, 13 / 40, 9 / 27 | 9 / 33, 9 / 39, 6 / 21 | 0.36, 0.36, 0.35 |
| `wide_area_tick_us=4000` | 23 / 63, 23 / 55, 19 / 38 | 15 / 54, 15 / 41, 12 / 29 | 11 / 52, 11 / 41, 8 / 27 | 0.37, 0.37, 0.37 |
| `batch_interval_us=1000` | 19 / 42, 18 / 35, 18 / 30 | 11 / 35, 10 / 28, 11 / 22 | 7 / 32, 7 / 21, 8 / 22 | 0.35, 0.36, 0.38 |
| `broadcast_tick_us=1000`, `wide_area_tick_us=12000` | 21 / 47, 16 / 29, 15 / 27 | 12 / 38, 9 / 21, 9 / 17 | 8 / 41, 6 / 18, 5 / 14 | 0.36, 0.35, 0.36 |

A first run of 15 s with the defaults, on shared cores at a load average of 100, had 42 / 112, 24 / 84 and 22 / 128.

At the median, an ordinary acknowledgement takes 6 to 9 ms, the spanning commit adds 3 to 4, and steps 1 and 4 add 7 to 9. The p99 of
the ordinary keyspace moves with that of the wins, also where the setting cannot shorten their path. So the tail is mostly the machine's.

The two settings that looked best then alternated with the defaults at 100,000 updates/s, on the same cores:

```sh
benchmarks/measure_dark_region.py --scenario steady --runs 1 --duration-s 20 --probes-per-s 20 [--set settings.replication.batch_interval_us=1000 \
    --set settings.replication.broadcast_tick_us=1000 --set settings.replication.wide_area_tick_us=12000]
```

| Settings | Probes: acknowledgement above its floor | Threshold above its floor | Sealed | `bench run`: wins, with the floor | Load average |
|---|---|---|---|---|---|
| Default | 76 / 195 | 69 / 189 | 343 / 475 | 114 / 168 | 292 |
| Changed | 81 / 210 | 77 / 192 | 350 / 484 | 114 / 169 | 253 |
| Default | 74 / 205 | 68 / 198 | 343 / 485 | 117 / 178 | 223 |
| Changed | 62 / 159 | 55 / 155 | 332 / 446 | 114 / 167 | 173 |
| Default | 61 / 186 | 55 / 174 | 332 / 469 | 114 / 164 | 137 |
| Changed | 69 / 197 | 64 / 161 | 341 / 477 | 119 / 173 | 124 |
| Default, `--probes-per-s 5`, shared cores | 60 / 134 | 58 / 133 | 336 / 442 | 123 / 182 | 171 |
| Default, `--probes-per-s 10`, shared cores | 78 / 197 | 72 / 201 | 352 / 466 | 127 / 201 | 210 |

**Decision: the defaults stay.** No setting gains more than the runs vary.

- **The script's probes are slower than the load's own wins.** The floors are 65 to 115 ms, with a median of 85, so `bench run` saw about 30 ms above the floor where the probes
  saw 61 to 81. Each probe issues 31 requests from one Python thread, which is the likely cause, but that was not confirmed. The
  [earlier p99 of 87 ms](outage-and-overload-runs.md#a-dark-region) came from the same probes.
- **A request is as slow as its slowest update.** `bench run` mixes keyspaces in a request, so at 100,000 updates/s its counters took 93 to 98 ms at the median too,
  against 16 ms at 20,000, where most requests had no win. A client that needs fast statistics should send them in separate requests.

**Wrong guess:** the hub's tick seemed to be the largest wait, but a third of it gained nothing.

## The cost to other keyspaces

`benchmarks/measure_dark_region.py --scenario cost --duration-s 30`, on 12 reserved cores. No update failed. The spanning members carry no keyspace in this scenario.

| Spanning members | Acknowledgement | Threshold | Sealed | Load average |
|---|---|---|---|---|
| Without | 12.8 / 69.6 | 88.3 / 173.4 | 292.4 / 371.7 | 124 |
| With | 15.3 / 75.5 | 92.0 / 182.0 | 307.7 / 386.8 | 132 |
| Without | 16.4 / 123.2 | 94.5 / 213.9 | 300.5 / 431.6 | 141 |
| With | 17.0 / 71.7 | 93.6 / 181.8 | 311.3 / 396.3 | 154 |
| Without | 21.6 / 159.0 | 100.4 / 243.3 | 309.8 / 464.9 | 151 |
| With | 18.0 / 99.3 | 95.9 / 198.1 | 314.1 / 432.1 | 181 |
| Change of the median | +3% / -39% | -1% / -15% | +4% / -8% | |

The negative changes are noise. The first pair was the least disturbed: it has +20% / +8% for acknowledgements, +4% / +5% for thresholds, and +5% / +4% for seals.
