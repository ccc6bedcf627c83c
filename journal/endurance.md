# Checkpoints on an old store

**Problem.** Truncation waits for full checkpoints. Their size grew with old rounds and event IDs until the store had 70% of its memory limit, and a saturated
engine gave them one step in 20 ms. With a limit of 8 GiB, a region of three refused 26% of plain peak load, in outages of up to 17 s.

All runs below are single ones, on 32 cores with a load average of 25 to 150. Trust the bytes. Times vary by a factor of two or more.

## Two designs

`measure_store --keys 600000 --distribution zipf --age-hours 16` ages one store in virtual time, and extrapolates to 30 million keys. `--no-routine-eviction` gives the
first two designs, without a memory limit. Sizes are compressed, in MB.

| | New | 1 hour | 4 hours | 16 hours |
|---|---|---|---|---|
| Full checkpoint, with everything in memory | 464 | 2,374 | 6,539 | 18,106 |
| Only the keys that changed in one minute | 241 | 485 | 485 | 288 |
| Memory of either | 2,213 | 4,498 | 9,353 | 23,618 |
| Load of either, in s | 6.5 | 11 | 33 | 75 |
| **Full checkpoint, with routine eviction** (chosen) | 428 | 522 | 496 | 372 |
| Its memory | 2,252 | 2,488 | 2,658 | 3,207 |
| Its load, in s | 8.7 | 16 | 7.9 | 13 |
| Its cold writes, with merges, in MB/s | 0.7 | 2.8 | 4.1 | 4.2 |
| Both: the changed keys, with routine eviction | 240 | 238 | 216 | 193 |

I expected the changed keys to be a small part of an old store's checkpoint, and far less than one of all mutable keys. But a changed tally brings all its old event IDs, so the two
are equal. That design also needs occasional full checkpoints and a new format, and shortens no restart. Only its scan was measured, and it has no reader. On top of routine
eviction it would halve the checkpoints, less those full ones.

## What each change gains

| Change | Gain |
|---|---|
| An awaited checkpoint keeps its share of the engine, which triples between 60% and 80% of an origin's log limit | Under a load of only tallies and rounds, a checkpoint advanced at about 40 MB/s instead of 6 to 13. The next three changes were in that build too, and do not affect this rate. |
| Routine eviction | After an hour at peak, a replica's checkpoint has 390 to 420 MiB instead of 1,990, and its store 2,100 instead of 3,780. |
| The log must grow by three times a checkpoint, or to 40% of its limit, to cause the next | One for about 55 million updates on an old store. A new store had one for about 35 million, and an old one wrote them back to back. |
| 48 spare segments instead of 4 | 5.2 bytes of zeros for each update became none, once the log had reached its usual size. |
| A checkpoint gets the keys that leave, instead of holding them back | After 345 million tallies and results, flushes and merges had written 1,670 MB instead of 630. Rounds no longer keep their entries. |
| Old cold files merge apart from recent ones | A state delta reads only the recent files, also after a large merge. Tested, not timed. |
| The default log limit is at least a quarter of the memory limit | Not measured. It is for a store whose mutable keys alone are large. |
| [The log's memory budget](bugs/log_exceeds_memory_limit.md), [sealed numbers](bugs/sealed_numbers_stay_in_memory.md) | See those entries. |

The fixed share costs updates under overload. Two clusters at a quarter of the size ran the row `statistics` at once on the same eight cores. Neither filled its log. The median
was 2.5 million updates a second without the share, and 2.0 with it. The generators were up to 1 and 2.5 s late, so that difference is uncertain.

An abandoned round leaves memory like a closed key, with no new rule. An incomplete round fires the same events whether or not its keyspace is sealed, and a later fill loads it.

## Whole runs

`benchmarks/measure_endurance.py` with 30 million keys, three replicas of two shared cores, and data directories in `tmpfs`. Writes are those of the replica that mirrors both peers.

| | Before: 1 hour, 8 GiB | After: 1 hour, 8 GiB | After: 2 hours, 4 GiB |
|---|---|---|---|
| Load average | 25 to 35 | 60 to 110 | 75 to 150 |
| Attempts refused with `log_full` while aging, at about 10 times the peak's tallies and results | 770 million | 0 | 9 million |
| The same at peak afterwards | 2.5 million | 0 | Not counted |
| Updates not acknowledged then | 0.2% | 10% | Not valid: the generator was up to 6 s late |
| Engine CPU for each update, ns | 330 | 360 | 340 |
| Bytes written for each update: log, zeros, checkpoints, cold files | 6.1, 5.2, 21, 0 | 5.5, 0, 9.1, 11 (the backlog of aging) | 6.6, 0, 8.5, 0.3 |
| Highest resident memory at peak | 72% of the limit | 44% | 88%, and 137% while aging |
| Restart until serving; its load | 24 s | 16 s; 10 s | 22 s; 16 s |
| Empty replica until serving | 44 s | 69 s | |
| Equal digests confirmed after | 2.6 s | 22 and 33 s | 36 and 39 s |

The refusals of the second run were `update_queue` and `backlogged`, while each engine got two thirds of a core. That points to the other jobs, but only an idle machine can show that
none are refused, or compare latencies. At 2 million updates a second, the last column is 31 MB/s, against 65 before and a target of 20. The log alone is 13.

## Wrong guesses, and what remains

- **Eviction would shorten digests.** It makes them ten times as slow. A tally with events after its record needs that record, because any of them may be a redelivery, and at peak
  most tallies have some. The cost is bounded by the number of keys, not by the age. Its profile is flat, and larger jobs and a binary search in each block gained nothing
  that these runs can show. So the later events of a tally that is idle for 60 periods join its record, an unrequested scan ends at the next update, and `status` prints the rest without a late digest.
- **Routine eviction could wait for checkpoints.** Under load they follow one another, and it got one batch in each gap.
- **A scan's step takes 85 microseconds,** as a profile had suggested. It took over 200, so three times the pace is most of an engine. The ramp first began at 50%, which plain peak load reaches.
- **A restart stays far above 5 s.** Loading takes about 0.25 microseconds a key on one thread, with a flat profile, while another faults the pages in. On two cores, perfect
  parallelism would save about a quarter. Reaching 5 s needs tables that are mapped instead of rebuilt.
- **Memory still grows by about 50 MB an hour,** probably with the prizes, whose events and acknowledgements stay until their keyspace is sealed.
- **The process can exceed the limit** when eviction falls behind, when the store is nearly full, and by up to 1 GB as the source of an empty replica.
