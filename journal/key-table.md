# The key table

## Problem

Every replica joins every update into 30 million keys on one thread. The goals were 64 bytes a `counter` or `max` key,
about 31 ns a join (the figure of a probe that only looks up and adds), no stall over 1 ms, and point-in-time scans
without stopping writes. The simulator also needs a store that costs nothing when it is small.

## Design

- One table per keyspace, so no key stores its keyspace, and retirement drops whole blocks.
- **Index:** extendible hashing over 32 KiB segments. A bucket is one cache line of 8 tags and 8 entry IDs. Growth
  splits one segment and never reads an entry. A slot costs 10 to 20 bytes a key, depending on the load.
- **Arena:** variable-length entries of epoch, name and value. Counters, maxima and minima are inline. Other values are
  32-byte cells in a slab.
- **Scans:** a writer gives a scan the old state of an entry that the scan has yet to reach, and the new epoch stamp makes
  the walk skip that entry. A per-block maximum of the stamps lets a state delta skip unchanged blocks.

Not built: entries inside the buckets. That saves one of the two cache misses, about 9 ns by the probe below, but entries
would move on every split, and scans depend on their order.

## How it was measured

`cargo run --release -p latchdb-store --example measure_store`: 30 million keys, the `peak` mix, batches of 30, 32 batches
a call. The machine was a 32-core AMD EPYC guest **with a load average of 40 to 120**, so means vary by up to 3x between
runs and maxima include preemption. Variants ran at the same time as each other. Instruction counts are from callgrind.

The roofline, from a probe of random reads in 1 GiB of huge pages: 225 to 270 ns when dependent, and 9 ns with 64
adjacent prefetches. Two misses a join give 18 ns.

## Steps

| Step | Join, ns an update, before -> after | Notes |
|---|---|---|
| Prefetches in tight loops; overflow buckets, tally events and map leaves prefetched; no second probe | 264 -> 190 (mean) | Made together. |
| Groups of 256 instead of 64 | 108 -> 85, 134 -> 120, 105 -> 102 (median) | 128 gave 104 in the first run. Counters and maxima alone lost in their one run: 59 -> 81. |
| Tallies of up to 2 events inline; growth by 4 events | no gain above the noise | 8 bytes less a key with one event. |
| `triomphe::Arc`, whose `make_mut` has no atomic write | no gain above the noise | Kept for its smaller header. |
| In-place path for numbers, one-byte counter addition, fixed-size name decoding, dots checked per run | 119 -> 79; counters and maxima alone 59 -> 44 (5th percentile) | About 880 -> 660 instructions an update. |
| Background thread that faults in huge pages | insertion 250 -> 105 (mean); p99 call 8.1 -> 0.4 ms | Installing into an empty store: 197 -> 165. |

Wrong guesses:

- **"A prefetch is free."** The first version prefetched inside the loops that hash and probe, and a third of the join's
  samples were on the prefetch instructions. A prefetch that misses the TLB holds up retirement, and under a hypervisor
  nearly all of them miss. With long loop bodies, only a few fit the reorder window.
- **"The join is bound by memory."** Once the prefetches overlapped they were a fifth of the time. The rest was instructions.
- **"A huge page faults in 100 microseconds."** It took 1.8 to 5.5 ms here.

## Result

Means of three runs, in ns an item. The first two columns ran side by side.

| | First version | Now |
|---|---|---|
| Join, uniform | 535, 233, 193 | 244, 128, 84 (median call: 81, 72, 78) |
| Join, Zipf 0.99 | | 250, 93, 66 |
| Join, UUID names | | 282, 135, 85 |
| Join, only counters and maxima | | 84, 50, 53 |
| Join during a snapshot | 462, 296, 268 | 308, 156, 120 |
| Validate and encode at the origin | 527, 334, 220 | 229, 155, 127 |
| Threshold query on a tally | 253, 201, 162 | 153, 99, 83 |
| Snapshot, per key | 60, 75, 42 | 32, 23, 22 |
| Digest, per key | 44, 27, 35 | 49, 35, 34 |
| Install into an empty store | 437, 196, 148 | 387, 270, 157 |
| Install with no change | 109, 89, 82 | 100, 100, 73 |

| Bytes a key, after one update | 15-byte name | UUID name |
|---|---|---|
| `counter` | 45 to 51 | 75 |
| `max` | 43 to 47 | 68 |
| `tally` with one event | 78 | 93 |

## Still missed

- The join takes 50 ns or more, not 31.
- Installing 30 million keys takes 4.7 s at best, not 2 to 3. About half of the samples are page faults.
- Calls still stall for 5 to 15 ms when keys arrive faster than the background thread faults in pages, and when the
  allocator touches a new huge page for cells or scan buffers.
- The arena reuses the space of a relocated counter only for an entry of the same size, and never compacts.
