# Cheaper joins

**Problem.** On two-core machines at 2 million updates/s, the engine thread takes about 170 ns an update. The goal was 90
to 120. **The result is 10% less in the store, so the goal is missed.** This continues [the key table](key-table.md).

## How it was measured

`measure_store --rate 2000000 --batch-items 200 --turn-batches 6` joins the `peak` mix into 30 million keys in real time, so
caches cool between calls as they do in a replica. Builds have thin LTO.

One binary varied from 105 to 175 ns with the host's load. So `experiments/cheaper-joins/compare_builds.py` alternates
builds on one core in slices of 20 ms, and compares their digests. Two copies of one build then took 143.8 and 145.2 ns.
Only figures of one run compare.

## Roofline

`experiments/cheaper-joins/overlap.c` interleaves random prefetches in 1.4 GB with independent arithmetic. Figures are ns an
access, from one run.

| Instructions an access | 0 | 48 | 100 | 200 |
|---|---|---|---|---|
| No access | 1.1 | 5.2 | 9.1 | 18.0 |
| Bursts of 256 prefetches | 7.6 | 12.0 | 15.7 | 24.6 |
| Bursts of 32 | 5.7 | 11.6 | 17.0 | 25.1 |
| Bursts of 8 | 5.9 | 14.4 | 19.6 | 40.2 |
| One at a time | 6.7 | 17.2 | 30.0 | 63.1 |
| Bursts of 256, small pages | 29.1 | 30.8 | 35.1 | 45.3 |

The two costs add at every burst length, and short bursts are worse. So a software pipeline cannot hide misses behind
decoding on these virtual machines, and none was built.

An update reads about 2.4 random pages and runs about 515 instructions. That is 17 + 46 = **63 ns**, or 116 ns where address
translation is as slow as with small pages. The remainder is mostly cold state: directories, trie roots and the allocator.

## Steps

Zipf 0.99, in ns an update. Each row adds to the one above it. Differences of 1.5 ns are within the noise.

| Step | Before -> after |
|---|---|
| One prefetch for an entry within one cache line, and two for overflow buckets | 122.3 -> 120.6; another run: 143.8 -> 143.5 |
| One burst for the event prefetches of a group; empty watch shards are not probed | 120.6 -> 118.2 |
| A tally takes the allocation that another has just outgrown | 118.2 -> 117.9, and 0.7% over 13 later phases. Removed after the measurements below. |
| Packed slot arrays have spare capacity, instead of a reallocation for each fill | 117.9 -> 114.9 |
| Short numbers are decoded in a loop without calls, and without a branch on a varint's size | 114.9 -> 112.9 |
| Events are prefetched only while triggers fire | 104.7 -> 102.1, without any event prefetch |
| The second level of a large trie is prefetched, and groups of cells are joined only when full | With the row above: 107.7 -> 102.6 |
| UUIDs are expanded and compared as vectors | UUID names, with the two rows above: 165 -> 155 |

## Result

On a machine that ran only these comparisons and two clusters, all at once. Every digest of the first four rows matched.

| ns an update | Before | After |
|---|---|---|
| Zipf | 173, 194, 158 | 152, 175, 144 |
| Uniform | 199, 203, 181 | 180, 188, 164 |
| Zipf, UUID names | 260, 216, 196 | 230, 199, 174 |
| Uniform, 90% new keys | 223, 233, 205 | 196, 206, 183 |
| During a snapshot, one run | 255 | 231 |

Scans and installations did not change. In ns a key, from one run: a snapshot 49 -> 50, installation into an empty store
193 -> 193, and installation of the larger delta after a 5-minute partition 93 -> 90. Bytes a key and an update are the same.

In the clusters of three replicas, whose engines also validate a third of the updates, the engine thread took 59% of a core
before and 54 to 60% after. That one run cannot resolve the gain. It was not measured on the two-core machines.

## Against Valkey

`benchmarks/compare_valkey.py --duration-s 3 --cases updates`, once for each commit, one after the other on an idle machine.
Figures are millions of durable updates a second: the median of three runs, and the range.

| | `b70c83b` | `5df1fd4` |
|---|---|---|
| Valkey 9.1.0 | 0.56 (0.49-0.59) | 0.51 (0.47-0.58) |
| Client library | 11.3 (10.7-11.8) | 9.5 (8.6-11.0) |
| RESP; over 1% failed in two runs of the first commit and one of the second | 8.4 (7.5-10.5) | 8.0 (7.6-8.9) |

That is 15 times Valkey's best trial of 0.62 million, after 18 times. The later commit was slower in 7 of 8 trials, but so
was Valkey, so these runs do not separate a regression from a slower host.

Three alternating runs of 5 s through the client library, on an idle machine, had `6bcc24b` slower in 5 of 6 pairs:

| Connections x pipeline | `b70c83b` | `6bcc24b` |
|---|---|---|
| 24 x 16,000 | 12.5 (11.7-12.6) | 11.6 (10.5-12.4) |
| 48 x 2,000 | 9.8 (8.5-10.1) | 8.5 (8.4-9.4) |

A profile showed one cause. The loop for short numbers rejected keyspace indexes from 7, which include the benchmark's counters, so
each record paid for a call that decoded nothing: 5% of the engine's time. The loop now accepts indexes up to 134.

## Not kept

| Variant | Result |
|---|---|
| Non-temporal prefetches, to keep page tables in the cache | 143.5 -> 145.2 |
| Whole payloads prefetched, instead of 512 bytes | 104.7 -> 105.7 |
| Index directories and block lists prefetched in each call | 104.7 -> 103.3, at a cost that grows with the tables |
| One codegen unit | 102.6 -> 102.8 |
| Calls of 400, 1,200, 4,000, 12,000 and 40,000 updates | 121, 108, 102, 96 and 87. Delaying bulk sections by 6 ms would save 12%, but undecided queries wait for them. |
| The heap purged every 60 s instead of 10 | Page faults a minute: 116,000 to 123,000 -> 52,000 to 118,000, with no visible change in CPU time |

Wrong guesses:

- **"Tallies cause the allocator's share."** Reusing their allocations gained under 1 ns, and the spare capacity of
  slot arrays gained 3 ns, although fills are 1% of the updates.
- **"Two prefetches an entry halve the overlap."** A second prefetch of the same line is nearly free.

## What remains

Of 113 ns, prefetch loops take 34, the other stages of lookups 17, decoding 13, joins of numbers 12, hashing 5, and the
rest of the work on cells about 23. Only entries inside the hash table would remove a random page, for an estimated 10 to 15%.
