# Day 90 of a season

## The model

`benchmarks/measure_season.py` ran a 1/64 model on three replicas with a memory limit of 64 MiB. Names and event IDs are UUIDs. It has 469,000 mutable keys: the benchmark's
312,500, whose tallies got a load that should bring nearly all to their cap, and 156,250 tallies without a cap. Each of its 12.7 million matches is an acknowledged round of one slot and a win.

So the keys and the indexes are to scale, but not the bytes of rounds or the uncapped wins: the files have 1.7 to 2.0 GB, which is 6% of a season's rounds. They fit in the page cache.
Commit 7825b324 aged the cluster in 15 minutes on three busy cores. The measurements had two idle cores for each replica, and a virtual disk that other jobs shared.
**Every figure at full size is extrapolated.**

## Result

| Measure | Model | Times 64 | Target |
|---|---|---|---|
| Refusals in four runs of the scaled peak, of 10 to 15 s | None; the store is at 70 to 77% of its limit | | None: met |
| Indexes and filters | 1.6 to 2.6 MB | 102 to 167 MB | 256 MB: met |
| Prize p99 on day 0; on day 90, alternately | 7.0, 8.4, 7.6; 20.6, 11.4, 11.0 ms | | 1.2 times: **missed,** 1.5 at the median |
| Sealed p99 in those runs, of only 222 samples each | 18.9, 24.2, 16.2; 34.1, 17.4, 22.4 ms | | 1.19 at the median, 1.8 in the worst pair |
| A new round in an empty keyspace; beside all matches | p50 11.5; 12.7 ms, p99 25.5; 25.9 ms | | 1.2 times: met |
| An empty replica is ready | 6.8 s, of which it [copies](file-copy.md) for 6.0 s at 310 MB/s | 2 hours for 2 TB | 300 MB/s: met. Serving in 15 s: **not built** |
| A restart | 0.55 s | | |
| A full backup, of 12.8 million small records | 1.13 GB in 14.8 s: 76 MB/s | | 200 MB/s: **missed** |
| A digest on day 1; on day 90 | 0.03; 0.40 s | 2; 25 s | 1 s: [**missed**](restarts-and-digests.md) |
| Day 1's 140,625 matches again | 13,300 a second, no refusal, and the same digest at every replica | | |

These rows were not run again: a [damaged block](block-repair.md), which has no time of its own; a [backup](incremental-backups.md) of rounds of 2.3 KB, at 160 to 242 MB/s;
a [delta of one hour](aged-heals.md), with 0.8 times its events; and [`RANK`, `map(tally)` and an absent consumer](large-cold-values.md).

## Findings

- **30 million keys with UUID names are 65% of a limit of 4 GiB,** at a measured 93 bytes each. Eviction starts at 70%, so it runs from the first day. A first model had 10 million more
  players, and refused new keys for good on day 1.
- Each run on day 90 followed a start, and loaded 23,000 to 69,000 keys, against none on day 0. The prize p99 fell with that number. Which keys those are was not traced.
- The ageing sent about 8,000 times the season's rate. About 730,000 of its 25 million updates got `OVERLOADED` and were repeated, none for 30 s.
- The redelivery took two stores to 122% of their limit for a moment, since each repeated round is loaded. The model's rate is 64 times higher relative to its memory than a real one.

Not run: the peak for 30 minutes, a cut, or a rolling restart on this store.
