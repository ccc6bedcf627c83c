# The key table

## Problem

Every replica joins every update into 30 million keys on one thread. The goals were 64 bytes a `counter` or `max` key,
about 31 ns a join (the figure of a probe that only looks up and adds), no stall over 1 ms, and point-in-time scans
without stopping writes. The simulator also needs a store that costs nothing when it is small.

## Design

- One table per keyspace, so no key stores its keyspace, and retirement drops whole blocks.
- **Index:** extendible hashing over 128 KiB segments. A bucket is one cache line of 8 tags and 8 entry IDs. Growth
  splits one segment and never reads an entry. Tags are skewed 2:1, so the splits are spread evenly over a doubling and
  a slot always costs about 14 bytes a key.
- **Arena:** variable-length entries of epoch, name and value. Counters, maxima and minima are inline. Other values are
  32-byte cells in a slab.
- **Joins** run in groups of 256, in stages, with a burst of prefetches between stages. Numbers are grouped by keyspace,
  and cells have a group of their own.
- **Scans:** a writer gives a scan the old state of an entry that the scan has yet to reach, and the new epoch stamp makes
  the walk skip that entry. A per-block maximum of the stamps lets a state delta skip unchanged blocks.
- **Memory:** index, arena and slab are huge pages that a background thread faults in. The heap has small pages.

| Update | Random pages | Cache lines |
|---|---|---|
| `counter`, in any region's column, `max` or `min` | 2: bucket, entry | 2; 3 if the entry straddles a line |
| `tally` of up to 2 events, or at its cap | 3: and the cell | 3 |
| `tally` of 3 to 128 events | 4: and the event list | 4, and one more per 8 events |
| Member of a million-member map | 2 or 3: the last branches, the leaf | About 10 |
| `slots(64)` | 3, recently used: bucket, entry and cell; and the packed array | Up to 25 |

## How it was measured

`cargo run --release -p latchdb-store --example measure_store`: 30 million keys and the `peak` mix. `--small-pages`
imitates a host on which address translation is slow. The machines were 32-core AMD EPYC guests without hardware
counters, so instruction counts are from callgrind.

Steps were measured on a machine with a load average of 15 to 120, where one binary varies by 3x between runs. So the
variants of a row ran at the same time, in the second table on the same core, and only figures within a row compare.

## Steps

Batches of 30, 32 batches a call, tallies with amount 1:

| Step | Join, ns an update, before -> after | Notes |
|---|---|---|
| Prefetches in tight loops; overflow buckets, tally events and map leaves prefetched; no second probe | 264 -> 190 (mean) | Made together. |
| Groups of 256 instead of 64 | 108 -> 85, 134 -> 120, 105 -> 102 (median) | 128 gave 104 in the first run. Counters and maxima alone lost in their one run: 59 -> 81. |
| Tallies of up to 2 events inline; growth by 4 events | no gain above the noise | 8 bytes less a key with one event. |
| `triomphe::Arc`, whose `make_mut` has no atomic write | no gain above the noise | Kept for its smaller header. |
| In-place path for numbers, one-byte counter addition, fixed-size name decoding, dots checked per run | 119 -> 79; counters and maxima alone 59 -> 44 (5th percentile) | About 880 -> 660 instructions an update. |
| Background thread that faults in huge pages | insertion 250 -> 105 (mean); p99 call 8.1 -> 0.4 ms | Installing into an empty store: 197 -> 165. |

Batches of 50, 20 batches a call, and tallies that start with one larger amount, as `latchdb bench preload` creates them.
Figures are from the median call.

| Step | Join, ns an update, before -> after | Notes |
|---|---|---|
| Small tallies hold amounts; cells prefetched level by level, in their own group; prefetches moved into the probe loops | 223 -> 175, 225 -> 178, 220 -> 175 | Made together. Counters and maxima alone lost: 55 -> 59, 81 -> 94. |
| Names decoded with one vector store; increments without a branch; dots tracked only per run | 144 -> 126; counters and maxima alone 94 -> 74 | One run |
| Prefetches back in loops of their own | 127 -> 109; counters and maxima alone 87 -> 71 | One run |
| Lookups and joins one keyspace at a time | no gain: 106 -> 109, 150 -> 148 | 549 -> 515 instructions. Kept, because installs share its loops. |
| Segments of 128 KiB instead of 32, for a directory that stays in the cache | 109 -> 105, 148 -> 145 | Close to the noise |
| Groups of 128, 512 or 1,024 instead of 256 | 70 -> 69, 72, 72 | Not kept |
| Prefetches into the second-level cache | 142 -> 149, 228 -> 248 | Not kept |
| The second line of each entry prefetched in a later loop | 141 -> 142, 226 -> 228 | Not kept |
| Skewed tags | Insertion, p99 call: 360 to 417 -> 231 to 266 µs | Slowest call 9.8 to 11.3 -> 0.7 to 4.7 ms, in three runs |

Together, in three runs each:

| | Before | After |
|---|---|---|
| Uniform | 223, 225, 220 | 125, 128, 128 |
| Zipf 0.99 | 202, 172, 199 | 128, 100, 129 |
| Uniform, small pages | 344, 303, 297 | 217, 186, 191 |
| Zipf 0.99, small pages | 250, 255, 256 | 149, 166, 167 |
| UUID names, one run | 191 | 136 |
| Only tallies | 1,064, 1,067, 1,083 | 243, 245, 278 |

Wrong guesses:

- **"A prefetch is free."** This was guessed twice. A prefetch that misses the TLB holds up retirement, and under a
  hypervisor nearly all of them miss, so only those in the reorder window overlap. In `experiments/key-table`
  (`prefetch_spacing`), one costs 8.6 ns in a tight loop, 22 with 25 instructions between two, and 44 with 50. With small
  pages it is 41, 57 and 100.
- **"The join is bound by memory."** Once the prefetches overlap they are a quarter to a third of the time.
- **"The microbenchmark has the workload's values."** Its tallies had amount 1. The workload's first event has more, which
  took 195 bytes a key instead of 79, and three cache misses that nothing prefetched.
- **"A huge page faults in 100 microseconds."** It takes 2 to 8 ms when the host has yet to map it.

## Entries inside the hash table

`experiments/key-table` (`layouts`) times only the memory accesses of each layout, in ns an update. The ranges cover two
runs, except for slotted pages.

| Layout | Uniform | Zipf | Uniform, small pages | Zipf, small pages |
|---|---|---|---|---|
| **Index and arena** | 16 | 13-14 | 33-46 | 21-34 |
| The same, with popular keys created first | 16 | 11-12 | 29-43 | 16-25 |
| Slotted pages: a directory, then bucket and entry in one page | 22 | 18 | 41 | 31 |
| Inline 32-byte slots | 10-11 | 9 | 17-25 | 16-20 |

Inline slots save a third to a half of the memory time, which is 10 to 15% of a join. They would take about 55 bytes a key
instead of 46, move whole entries on every split, and still need an arena for longer names and larger counters. They
were not built.

## Page faults and the allocator

These guests return free 2 MiB ranges to their host, so nearly every new huge page costs 512 host faults, about 8 ms.
mimalloc asked for huge pages, and at 2 million updates/s the engine spent about a tenth of its time in such faults. Peer
and client threads had them too.

The heap now has small pages, so a fault takes microseconds. Returning small pages is slow in turn: freeing 400 MB
stalled one call for 121 ms. So a background thread purges the heap every 10 s (`crates/latchdb/src/allocator.rs`).

Three replicas of two cores, 30 million keys and 2 million updates/s, in runs of 8 s with `benchmarks/measure_region.py`.
Figures are the acknowledgement p99 in milliseconds. The machine ran only these benchmarks, two clusters at a time.

| Store | Heap | `peak` | 90% new keys | Resident, MiB |
|---|---|---|---|---|
| `8d5087e` | mimalloc, huge pages | 40, 11, 9.8 | 109, 16, 15 | 3,578 to 3,634 |
| `8d5087e` | mimalloc, small pages | 30, 20, 29 | 211, 26, 16 | 3,299 to 3,334 |
| Now | **mimalloc, small pages** | 9.6, 9.2, 9.7 | 9.8, 10.8, 9.3 | 2,246 to 2,320 |
| Now | glibc | 8.9, 9.8, 9.7 | 9.4, 9.7, 8.9 | 2,148 to 2,211 |

- Only the first run of the first two rows found the machine's memory unmapped. With mapped memory, small pages made the
  old store worse, probably because it kept 1.2 GB of tallies on the heap.
- Small pages cost the present store 3% of its join: 91, 109, 134 -> 95, 112, 139 ns.
- Their gain was measured once, on the busy machine, whose host keeps taking memory back: 26 -> 12 ms at `peak`, and
  130 -> 41 ms with new keys. That comparison also includes the step "one keyspace at a time".
- glibc is as fast as mimalloc at this load, and takes about 100 MiB less. It was not compared with small requests, after a
  large free, or at 200 replicas, so mimalloc stays.

## Result

Means of three runs, in ns an item, on that machine and at the same time as those clusters. Scans and installs are per key
of the store.

| | `8d5087e` | Now |
|---|---|---|
| Join, uniform | 128, 150, 156 | 81, 85, 92 |
| Join, Zipf 0.99 | 149, 156, 129 | 98, 80, 79 |
| Join, small pages | 161, 185, 174 | 99, 99, 93 |
| Join, only counters and maxima | 71, 75, 71 | 59, 58, 57 |
| Join during a snapshot | 287, 322, 305 | 159, 132, 143 |
| Insert | 321, 169, 158 | 117, 116, 115 |
| Validate and encode at the origin | 133, 140, 144 | 91, 94, 97 |
| Threshold query on a tally | 307, 334, 333 | 108, 109, 109 |
| Snapshot | 52, 67, 61 | 35, 31, 30 |
| Snapshot of the changes of 6 million updates | 19, 17, 18 | 7.9, 8.5, 8.0 |
| Digest | 50, 54, 51 | 39, 31, 31 |
| Install into an empty store | 318, 177, 177 | 132, 131, 129 |
| Install with every key changed | 191, 215, 204 | 102, 118, 92 |

The gains of scans and installs come from small tallies, from joining encoded cells in place, and from prefetching only
the cells that a scan reports. They were not measured separately.

| Bytes a key, after one update | 15-byte name |
|---|---|
| `counter`, `max` | 46 |
| `tally` with one event | 79 |

## Repair after a long partition

`measure_store --partition-s 600 --distribution zipf --popular-first` separates one of five regions for 10 minutes of
`peak`, and then exchanges the two state deltas. The larger has 671 MB, against 814 MB on 200 machines, whose workload also has
probes, disputes and feed acknowledgements. Figures are CPU seconds (`--cpu-time`) of one run. Two builds share one core, so
their phases meet similar noise. Different cores differed by up to 1.5x, so only figures within a row compare.

| The larger delta | MB | Scan | Install | Digest of the store |
|---|---|---|---|---|
| `rounds` | 212 | 0.72 -> 0.12 | 4.08 -> 0.37 | 0.35 -> 0.15 |
| `wins` | 258 | 0.57 -> 0.58 | 1.44 -> 1.09 | 0.82 -> 0.49 to 0.62 |
| `shots` | 131 | 0.21 -> 0.22 | 0.98 -> 0.53 | 0.18 -> 0.18 |
| `best` | 48 | 0.13 -> 0.14 | 0.26 -> 0.22 | 0.06 -> 0.06 |
| `board` | 19 | 0.10 -> 0.10 | 0.12 -> 0.12 | 0.05 -> 0.06 |
| All, in one store | 671 | 1.66 -> 1.05 | 6.02 -> 1.96 | 1.2 to 1.5 -> 0.8 |
| The same, small pages | 671 | 2.15 -> 1.09 | 5.85 -> 2.42 | 1.2 -> 0.8 |

The smaller delta has 238 MB, and installs in 1.3 s instead of 2.5. The heap grows by 400 MB during the larger
installation, instead of 650. Finality afterwards is deferred work, and became slower: 0.14 -> 0.39 s.

| Step | Before -> after, seconds | Notes |
|---|---|---|
| Packed slot arrays | The `rounds` row | See `large-values.md`. |
| Small tallies merged in one pass, with one allocation | `wins` install: 1.75 -> 1.52 | The smaller delta did not gain: 0.56 -> 0.59. |
| Keys matched in creation order | Install, small pages: `shots` 1.01 -> 0.70, `best` 0.28 -> 0.23, `wins` 1.28 -> 1.14. Huge pages: `shots` 1.11 -> 0.93 | If no keys are in order: 1.02 -> 1.14 |
| Counter columns of equal sizes joined in one word | `shots` install, small pages: 1.03 -> 0.67 | |
| Chunks prefetched 2 KiB ahead of their reader | `wins` install: 1.35 -> 1.29, small pages 1.33 -> 1.27 | Made after the table above. No gain elsewhere. |
| Small tallies hashed without encoding | `wins` digest: 0.61 to 0.67 -> 0.52 | Reusing the encoding's buffer gained nothing visible. |

**Creation order.** The index lookup is the only random access of an installation. A scan reports keys in the order of their
creation, and replicas that loaded keys in large batches, or from a snapshot, share that order over long runs. So every 17th
key is looked up, and the keys between two of those are sought among the entries between them. The benchmark's receiver was
installed from a snapshot, which is the best case. Keys created a few at a time in many regions are the worst.

A second join thread for installations was not built. The keyspaces are independent, but feeds, watches and scans are
shared, and a two-core replica has no idle core while updates continue. Decoding chunks on another thread would move only a
fifth of the work.

## The steady join on a grown store

With small pages, 37 to 49% of a join waits for prefetches, and most of that for the bucket and the entry.

| Step | ns an update, before -> after | Notes |
|---|---|---|
| Increments to the columns in a counter's second word | `shots` after the partition: 81 -> 76, 76 -> 69; small pages 109 -> 103, 82 -> 78 | Hot counters outgrow 8 bytes. |
| All changes of this and the previous section | Whole mix, not grown: 93 -> 90, 86 -> 84; small pages 166 -> 161, 138 -> 136 | On the grown store the runs were too noisy to compare. |
| A cache of hot index slots, 128 KiB to 2 MiB a table | 69 -> 76 to 79; small pages 102 -> 103, and 139 -> 140 to 142 with scattered hot keys | Not kept: `experiments/key-table/hot-index-cache.patch` |

The guess behind the cache was that a hot key's bucket costs a page walk like any other. The share of time in bucket
prefetches did not fall, so the cold keys probably cause nearly all of it. Its hit rate was not measured. Only entries inside
the hash table would spare those keys a page.

## Still missed

- The join takes 80 ns, not 31. It runs about 515 instructions, spread evenly over decoding, hashing, probing and joining.
- Scanning 30 million keys takes 1 s, and installing them 3 to 4 s, not 2. Where the host has yet to map the memory,
  installing into an empty store took 7 s.
- The slowest insertion calls and scan steps take 1 to 2 ms, and the slowest installs of a chunk 3 ms. A call still stalls
  for 8 ms or more when keys arrive faster than the background thread faults in pages.
- On a system whose transparent huge pages are set to `always`, the heap gets huge pages and their stalls again.
- The arena reuses the space of a relocated counter only for an entry of the same size, and never compacts.
