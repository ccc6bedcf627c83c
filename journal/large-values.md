# Large values

## Problem

One key can be a leaderboard with a million members, or a tally with millions of events. The thread that updates it
also takes point-in-time snapshots, and must not stall. So a value needs:

- an update cost that does not grow with its size, and about 8 bytes a tally event;
- a clone in constant time;
- a canonical order from which a walk can resume, for pieces, digests and equal encodings on all replicas.

## Options

`cargo run --release` in `experiments/large-values`, on a shared 32-core AMD EPYC virtual machine with other builds
running, with mimalloc. Ranges cover three runs. Members have 15 bytes and are chosen uniformly, and every map update
raises a score. Bytes are those requested from the allocator. "After clone" is the mean of the first 1,000 updates
while a clone is alive.

| `map(max)` | Update, 100 members | Update, 1 million | Clone, 1 million | After clone | Bytes a member | Canonical order |
|---|---|---|---|---|---|---|
| `std` `HashMap` | 27-33 ns | 249-391 ns | 18-29 ms | 0.4-0.6 µs | 103 | needs a sort |
| `imbl` `HashMap` | 35-47 ns | 453-647 ns | under 1 µs | 4.6-15 µs | 229 | no seek to resume from |
| `imbl` `OrdMap` | 91-119 ns | 881-1,244 ns | under 1 µs | 3.3-4.3 µs | 109 | by member |
| **Hash trie with sorted leaves** | 47-64 ns | 325-451 ns | about 1 µs | 7-13 µs | 60 | by hash |

The trie was measured with leaves that their branch owns. Its row goes through `Value::apply_update`, so it alone includes the path and type checks.

| 4 million events of amount 1 | New event | Duplicate | Bytes an event | Bytes an event, 50 events |
|---|---|---|---|---|
| `imbl` `OrdSet` | 451-610 ns | 560-789 ns | 16.8 | 19.2 |
| `imbl` `HashSet` | 368-578 ns | 412-523 ns | 75.8 | 102 |
| **`Tally`** | 247-314 ns | 159-201 ns | 8.9 | 8.0 |

## Choice

A 16-way trie on the leading bits of a fixed hash, with reference-counted branches and sorted leaves that grow
by an eighth. A leaf is searched by interpolation. One implementation (`trie.rs`) serves maps, sets, tallies, slots and
dot sets. A library was the first candidate, but both `imbl` sets take at least twice the memory target for events. A
tally of up to 128 events is a boxed slice, or inline up to two events, so that ten million small tallies have no header
each. An amount other than 1 adds one word.

Walks over the million-member map:

| Walk | Total | Step p50 | Step p99 | Slowest step |
|---|---|---|---|---|
| Split into 16 KiB pieces | 40-46 ms | 32-38 µs | 72-84 µs | 0.9 ms |
| Digest | 39-44 ms | 16-18 µs | 21-34 µs | 0.1 ms |
| Ranking | 427-674 ms | 97-120 µs | 170-250 µs | 6.1 ms (0.4 and 1.1 ms in the other runs; cause not isolated) |

## Sharing leaves

If a branch owns its leaves, the first update after a clone copies 16 leaves, about 240 members. With each leaf an
`Arc<Vec>` it copies one (`experiments/large-values/shared-leaves.patch`, against `8d5087e`). Alternating runs, three each:

| | Update, 1 million | After clone | New tally event | `DotSet` insertion | Bytes an event |
|---|---|---|---|---|---|
| Owned leaves | 394-477 ns | 7.3-17 µs | 275-384 ns | 15-19 ns | 8.9 |
| Shared leaves | 614-704 ns | 1.9-2.6 µs | 399-425 ns | 21-26 ns | 9.4 |

The extra cache miss adds about half to every update, so that design lost. But with owned leaves, every checkpoint copies
all 57 MB of a hot leaderboard within a few thousand updates, into memory that has to be faulted in.

A leaf is now one allocation that holds its reference count and its entries (`trie/leaf.rs`), which costs a cache line
but no further page. In one run each of `measure_store` on a busy machine, in ns an update:

| | Million members | `slots(64)` | `peak` mix | Added by a running snapshot, with a tenth of the updates on the map |
|---|---|---|---|---|
| Owned leaves | 348 | 289 | 105 | 87 |
| One shared allocation | 371 | 390 | 106 | 52 |

That machine's memory was already mapped. The gain where the host must map it is expected to be larger, and is unmeasured.

## Prefetching

`AccessPlan` walks a map one level at a time, so a group of updates overlaps the misses of each level. Three runs of
`measure_store --keyspaces board`, with both versions on the same core of a busy machine, in ns an update:

| | 100 members | 1 million | Ratio |
|---|---|---|---|
| Only the leaf prefetched | 131, 169, 180 | 445, 580, 584 | 3.2 to 3.4 |
| Every level prefetched | 131, 176, 192 | 277, 368, 371 | 1.9 to 2.1 |

Unpinned runs beside other benchmarks did not confirm the gain: 434 to 497 ns before, and 463 to 850 after. The two versions
met different loads there, and the small map varied as much.

Passing the top two levels of a map of 65,536 members or more without a prefetch took a million members from 253 to 235 ns,
with Zipf keys. The same two builds took 170 and 159 ns for 100 members, where the first version of the change also
applied. So the ratio is 1.4 to 1.5 with Zipf keys, and this change did little for it.

## Packed slot arrays

A 10-minute partition leaves 187,500 incomplete rounds on each side. As tries with a vector of timestamps they took 48 bytes
a slot. An installation decoded each into a second trie and joined it slot by slot, which was two thirds of its time.

An array without conflicts, of up to 127 values and 4 KiB, is now stored as its own canonical encoding. A scan copies it, an
installation merges two sorted lists, and a fill searches linearly. Other arrays use the trie. With 12-byte values:

| | Trie | Packed |
|---|---|---|
| Memory of the full rounds, before they are final | 608 MB | 278 MB |
| Scan | 0.72 s | 0.12 s |
| Install 51 slots into 13 | 4.08 s | 0.37 s |
| Install 13 slots into 51 | 1.65 s | 0.27 s |
| Digest | 0.26 to 0.35 s | 0.15 s, and 0.07 s once frozen |
| Becoming final, with a feed | 0.19 s | 0.36 s |
| One fill | 345 to 353 ns | 241 to 259 ns |

Freezing is slower, because it rewrites the array without its timestamps instead of freeing a vector. The first version
decoded and encoded every candidate, and its digest was no faster than the trie's; candidates are now copied as bytes.

## Semantics that the laws decided

- A frozen tally is above a capped one. With the cap as the top, `(a ⊔ b) ⊔ frozen` is capped when `a ⊔ b` reaches the
  cap, but `a ⊔ (b ⊔ frozen)` is frozen. The law suite fails under that order.
- A frozen tally absorbs every event, so "the join changes nothing" does not mean "the event was counted".
  `contains_update` is therefore false for it; otherwise a late event would be acknowledged and lost.
- A map never stores a bottom value. Otherwise a join restricted to some counter columns would create members for the
  others, and equal maps would have different encodings.
- Slots cannot be nested. A map of slot arrays is never full, and a key has one close timestamp.

## Ranking

Inserting each member into a `BTreeSet` gave bounded steps, but missed the cache at every level. A sample sort now
distributes members into at most 128 ranges, recursively, until a range has at most 2,048, and inline members compare as
two integers. Only both changes together were measured. Sorted runs without a merge were rejected unbuilt: each `RANK` would
search 1,200 of them. So were 8-byte hashes as entries, which cost a lookup in the trie for each member of a page.

The first `RANK` of 5 million members over RESP, once at each of three replicas, on 32 cores with a load average of 70 to 110:

| | Time | Slowest concurrent query |
|---|---|---|
| `b70c83b` | 9.7, 7.9, 8.2 s | 56, 29, 15 ms |
| Sample sort | 3.3, 2.3, 1.9 s | 54, 22, 44 ms |

## Known costs

- In a batch, a million members cost about twice as much per update as a hundred. A single update has nothing to overlap
  with, and costs about seven times as much.
- Dropping the last reference to the million-member map takes 15-19 ms, in one step. `Releaser` frees it a leaf at a time.
- The member hash has no seed, because it defines the canonical order. Members crafted to have equal 64-bit hashes stay
  correct, but share one leaf, where insertion takes linear time.
- `get_heap_size` leaves out spare leaf capacity: it reports 57 bytes a member where 60.4 are allocated.
