# Score indexes on another thread

## The problem

The index of a [ranked keyspace](ranked-keyspaces.md) and that of a [map](live-standings.md) both changed inside each join. The engine thread had 70% of all CPU time, and a replica's second core was mostly idle.

Two published figures were wrong. The benchmark counted refused wins in its rate, up to 40% of them on a busy machine, so the index cost more than the reported 39 to 45%.
The page's p99 of 1.2 ms was mostly the Python client's parser. The benchmark now counts only acknowledged wins, and stops its clock at the last byte of a reply.

## The design

A join appends its change to a batch, and one worker thread applies full batches under the index's lock. A reader takes the lock and applies what remains, so no answer depends on the worker, and the simulator stays deterministic.
With over 8 queued batches, the engine applies one itself. Memory is accounted from the number of members, because the real size depends on the worker's progress.

| Part | Why |
|---|---|
| Segments of a ranked index are unsorted until a page reads them | An insertion is an append. Removals are matched through a small hash table, so nothing is sorted for a change. |
| A map of under about 10,000 members keeps its index inline | A batch for each of many small boards would exceed the board. |
| A map's leaders keep their names | The top 100 searched 100 subtrees, and verified the hashes of each node. |
| The worker loads the nodes of 32 changes together | It has no prefetch instruction, since the crate has no unsafe code. |

An index by score for maps too was rejected without a patch: `REACHED` pages in byte order, which would take a scan of all members above the score.

## Measurements

Release builds on an otherwise idle machine of 32 cores, old and new alternately. Each replica has two cores, except in `measure_network.py`, whose cluster shared 16.

| | Before | After | Target |
|---|---|---|---|
| Loss of the highest rate of wins, 10 million players (`measure_standings.py`) | 40, 47, 58% | **Median 28%** of 13 pairs: 4, 13, 16, 18, 23, 25, 28, 29, 32, 33, 33, 35, 36 | 20% |
| Wins a second; without an index, 2.0 to 2.7 million | 0.96, 1.16, 1.18 million | 1.34 to 2.15 million, median 1.71 | |
| More resident bytes a key | 9, 13, 17 | 7 to 18, median 13 | 16 |
| p99 of a page of 100 at random scores; beside 100,000 wins a second | 0.29 to 0.31; 0.56 to 0.94 ms | 0.28 to 0.46; 0.55 to 0.91 ms | 1 ms |
| 500,000 scores a second on one board with `progress_top` and `progress_above` (`measure_network.py standings`) | 359,000 to 391,000 sent, and up to 5% of them refused | All, in three runs | 500,000 |
| Prize p99 beside them; 12 to 15 ms beside a board without standings | 56, 61, 64 ms | 12, 13, 14 ms | Twice |
| That board at saturation (`compare_peers.py`); Valkey takes 96,000 to 126,000 | 292,000, 350,000, 388,000 | 558,000, 564,000, 611,000 | 500,000 |
| The top 100 with names a second, 48 readers; Valkey 50,000 to 67,000 | 28,000, 32,000, 33,000 | 61,000, 61,000, 70,000: **1.0 times** | 2 times |
| Ranks a second; Valkey 82,000 to 99,000 | 42,000 to 43,000 | 41,000 to 43,000: **0.5 times** | 2 times |

The gains of the parts were not separated, with one exception. **The unsorted segments alone gained nothing** that one run on a busy machine could show: 1,270 ns for an acknowledged win, against 1,190.
I had expected 120 ns for the upkeep, and the worker takes about 245. They stay because `ABOVE` no longer changes a segment.

## What stands in the way

- **Wins.** In a profile of the engine, finding the old score and listing the change add about 46 ns to a win. In the pairs, its time rose by 19 to 224 ns, so most of the median loss is not in that code. It is not traced: the engine may apply batches, or share a physical core with the worker.
  A queue of 64 batches gave 1.50 to 1.79 million wins a second against 1.34 to 1.79, in four alternating runs. Its losses were 11 to 25%, but mainly because its runs without an index were slower, so it was not kept. It needs more runs.
- **The top 100 and ranks.** The engine now has 31% of the CPU time, and the socket threads 51%, so the cost of [one unbatched request](unbatched-reads.md) limits both. A rank takes two commands, and Valkey's one.
  More cores for the driver changed neither. A command for a live rank would double that rate at best.

## Costs

- A reader can wait for 9 batches, or about 1 ms, while updates saturate the worker.
- Frequent readers apply most changes themselves, on the engine thread.
- A leader of a map takes 48 bytes instead of 16.
