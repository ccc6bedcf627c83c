# Restarts and digests

## Problem

A restart takes 10 to 27 s, and a digest 15 to 100 s. Both should cost what has changed, and a digest 1 s. **Neither target is met.**

## Where a restart goes

Neither cost grows with the cold files. The [day-90 model](day-90.md), with 13 million keys of which 380,000 are in memory, is ready 0.55 s after a kill. The cost is the keys in memory:
their load is [two thirds of a restart](endurance.md).

This is the profile of one load of 10 million keys with UUID names, from a checkpoint of 266 MB. It took 4.3 s on busy cores, and the best of all runs on idle ones 2.4 s.

| Thread | Share of the load's CPU time | Largest functions |
|---|---|---|
| The loading thread | 90% | Joins of payloads 12%, joins of counters 6%, decoding names 5%, copies 5% |
| Reading and decompressing | 8% | |
| Faulting pages in | 2%, and up to 39% in other runs | The kernel's zeroing of pages |

The limit of this design is the zeroing of 930 MB, and one insertion with a cache miss for each key.

## A second thread gains nothing on two cores

`experiments/parallel-checkpoint-load.patch` gives the counters and maxes to a second thread, which reads the whole checkpoint too. They are about half of the work, so I expected 1.5 times the speed.

| Reserved cores | Build, alternately | Load, s | CPU, median s |
|---|---|---|---|
| 2 | One thread | 4.4; 3.6; 2.6; 4.0; 3.7; 3.7 | 4.9 |
| 2 | Two threads | 4.0; 3.5; 3.3; 4.2; 5.0; 4.1 | 7.7 |
| 4 | One thread | 3.9; 4.1; 3.6 | 4.9 |
| 4 | Two threads | 3.9; 3.1; 2.9 | 6.6 |

It saves a fifth on four cores, and is slower on the two that the targets assume, so it was reverted.
The second core already reads, decompresses and zeroes pages, and the patch parses every record twice. Other jobs shared the machine's memory, which probably explains the spread.
A first comparison also showed no difference, but only because its checkpoint named no cold file, so that both builds took the old path.

A restart that costs what has changed needs tables that are mapped instead of rebuilt. Their cells point into the heap, so that is a new layout of the store.

## Where a digest goes

In the model, a digest took 0.03 s on day 1 and 0.40 s on day 90, in one run each. That is 2 s and 25 s at full size.

The walk of the keys in memory therefore misses the target by itself. By reading the code, the rest is one block of 8 KiB for each tally that has events in memory and a record on disk:
only the record shows which of those events are repeated. The sums of all other records are already kept with the files.

[Sums by range](aged-heals.md#digests) would not help under load, which changes most ranges within seconds. A digest in 1 s needs a hash that is a sum over events, a read of each
stub's record when it gets an event, and a subtraction in every join. That moves the cost into the engine, and changes the sums that every checkpoint stores. It was not built.
