# Eviction against release 0.5.0

## Many keyspaces

With 4,000 keyspaces, a flush has about ten keys and takes a few turns. In a profile of `many_keyspaces_delay_eviction`, the engine spent most of its time in
loops over all keyspaces, once or twice in each turn.

| Loop | Share of all samples, in its largest function | Change |
|---|---|---|
| The search for sweeps | 5.2% | It runs every 100 ms, and after a new group or a flush in a keyspace with groups. |
| The measurement of memory after each batch | 4.2% | A small batch pays for 64 keyspaces. |
| The start of loads | 3.0% | A flag says whether any keyspace has a queued load. |
| The watermarks | 2.5% | None |
| The closes of keyspaces, which 0.5.0 lacks | 2.1% | They are read only after a change of the catalog, or while one is pending. |

On three shared cores, the earlier build refused 7,200 of 120,000 updates and evicted 52,722 keys. Directly afterwards, the new one refused none and evicted 77,521, and
in another run 76,809. Release 0.5.0 was not run beside them, and the changes were not measured separately.

## Ageing tallies

[The heal of an aged store](aged-heals.md) had 7 to 100 times more refused updates than 0.5.0 while its tallies aged. The guess there was the sort of each tally's stamps
in a flush. The stamps are the main cause, but removing that sort gained nothing.

One cause was `RecentEvents::extend_mark`, with 11% of the engine's samples, all in the first 30 s. Every other region is unreachable for a moment at a start, which began
30 s of tracking, and a mark is a cache miss for each win. That run refused 81,673 updates, against 20,645 for 0.5.0. The tracking now outlasts an absence only by three times its length.

**That did not end the regression.** With that change, two runs refused 2.6 and 3.0 million updates, and 0.5.0 between them 34,000. Those builds had no link-time optimization.
A later pair, under the profiler, refused 46 million with four more state deltas and 95 slow turns, against 4.6 million for the build before all these changes.
Each replica has one nearly saturated core there, so a few percent of CPU time decide how many updates are refused and retried.

### The cause

These runs have only the ageing phase of the example in `measure_repair.py --help`: six replicas with one core each, and builds with link-time optimization.
Three clusters ran at once on separate cores of a 32-core AMD EPYC virtual machine. The builds alternated and rotated through the cores, for three runs each.
The load was `--rate 400000 --earlier-wins 20`. All but at most 34 refusals of a run were `backlogged`. CPU times are medians of the sum over the replicas.

| Build | Refusals in each run | Elapsed, s | CPU, s (worst) | Engines | Flushes and merges | Peer threads |
|---|---|---|---|---|---|---|
| 0.5.0 | 3,753; 21; 15 | 35.6 | 185 (189) | 94 | 45 | 24 |
| 6c130f90 | 18,172; 3,103; 1,342 | 36.0 | 197 (203) | 95 | 56 | 29 |
| 9a7b3ef2 | 31,125; 17,905; 15,638 | 36.4 | 200 (203) | 95 | 55 | 30 |
| The same with `tcp_only` | 46,471; 1,756; 7,222 | 36.8 | 195 (198) | 95 | 56 | 22 |
| The same with QUIC, without stamps and marks of events | 4,680; 24; 3,342 | 35.8 | 191 (192) | 94 | 45 | 32 |
| With `tcp_only`, without stamps and marks | 2,684; 24; 693 | 35.6 | 185 (188) | 95 | 44 | 25 |

A replica needs 8% more CPU time than in 0.5.0, and two features account for all of it. The stamps of events add 10 s to flushes and merges, and QUIC adds about 8 s to the peer threads.
Stamps and marks were disabled together. The marks cost time in the engines, which did not change. Without both, the refusals are close to those of 0.5.0.

### The collapse

At `--rate 600000 --earlier-wins 30`, which should take 31 s, **0.5.0 collapsed too.** Four clusters ran at once, and the virtual CPUs waited 127 to 313 s for the host in each round, against under 1 s above.

| Build | Refusals in four rounds, millions | Elapsed, s | CPU, s |
|---|---|---|---|
| 0.5.0 | 87; 30; 5; 20 | 71; 67; 50; 50 | 335; 313; 267; 268 |
| 6c130f90 | 50; 88; 29; 65 | 65; 71; 81; 67 | 327; 352; 378; 336 |
| 9a7b3ef2 | 78; 74; 30; 51 | 75; 86; 88; 68 | 389; 402; 425; 350 |

In the third round, the generator reported a failure without a wrong answer for 6c130f90, and a timeout of 90 s interrupted 9a7b3ef2. The fourth was profiled.
Most refusals were `update_queue`, `memory_limit` and `backlogged`. Each retry counts again, so the count varies 16-fold for one build, and a single pair of runs cannot rank two builds.
In this overload, 9a7b3ef2 used 4 to 19% more CPU time than 6c130f90, and loaded more keys. That difference is not explained. No run had a state delta, so the four of the earlier collapse were not reproduced.

### Options

| Option | Outcome |
|---|---|
| Sorting a record's distinct stamps instead of one for each event, in `put_event_stamps` | No gain, so it was discarded. Flushes and merges took 54, 57 and 52 s, against 59, 55 and 52 s beside them. |
| No stamps, or no QUIC | Rejected. The stamps [shrink the delta of an aged store](aged-heals.md#only-new-events) by more than half, and `tcp_only` did not end the refusals. |
| A hash table for `ColdKeys::selected` | Not built. A `BTreeMap::get_mut`, probably this one, had 1,900 samples in the overload, against 7,100 for the joins. 0.5.0 has that map too. |
| Records that append | Not built. They would remove the rewriting of each tally, which is most of a flush. |
