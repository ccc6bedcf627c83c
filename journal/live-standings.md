# Live standings

## Problem

`TOP`, `REACHED` and `ABOVE` should take under 1 ms on a map of a million members that gets 50,000 updates a second, and move the p99 of
other keys by under 10%. A map is in hash order. `REACHED` accepts any score and lists in byte order, so the `k` best members do not suffice.

## The index

| Option | Verdict |
|---|---|
| A tree ordered by score | Not built. An update is a removal and an insertion, and a page in byte order needs every member above the score. |
| **A B-tree in byte order, with each child's highest score** | Chosen. Scores only rise, so an update is one descent, and a page enters only subtrees that contribute. |
| `TOP` from that tree, best first | Not built: about 40,000 heap operations for 1,000 scores. |
| **A sorted array of the `k` highest scores** | Chosen. It needs no names: an update replaces one copy of its old score, or else the lowest. |
| A table of indexes in the store | Not built. Batches, snapshots, restores and moves would each have to report the members that they change. |
| **The index inside the map** | Chosen. Every change passes through `Map::update`. The index is not encoded, compared or digested, and is copied on write like the map. |

A map of up to 64 members has no index, and each query builds one. A larger map that predates `progress_top` is indexed in steps, from its first query.

A cursor is the next member. An offset, as in `FINAL`, would repeat members whenever an earlier one reaches the score. A score above
the cap is an error for `REACHED`, because an empty list would stay empty without telling why.

## Measurements

`benchmarks/measure_stalls.py standings`, on a shared machine with 32 cores and a load average of 70 to 100, at 50,000 updates a second of which
nearly all raise a score. Median round trip of 200, in ms. The Rust client was timed by a separate program, in another run.

| 50 members; 1M members | RESP | HTTP | Python | Rust |
|---|---|---|---|---|
| `TOP 10` | 0.19; 0.15 | 0.67; 0.61 | 0.61; 0.49 | 0.11; 0.24 |
| `TOP 1000` | 0.13; 0.37 | 0.51; 1.03 | 0.54; 2.86 | 0.10; 0.28 |
| `REACHED`, the best 10 | 0.11; 0.20 | 0.50; 0.65 | 0.42; 0.52 | 0.11; 0.16 |
| `REACHED`, the best 1,000 | 0.13; 1.03 | 0.48; 1.72 | 0.51; 4.40 | 0.12; 0.85 |
| `ABOVE`, the 1,000th score | 0.06; 0.26 | 0.37; 0.79 | 0.25; 0.61 | 0.08; 0.10 |

The first version searched depth first, and `REACHED` of 1,000 took 3.2 ms over RESP: each member is in another leaf, behind several
dependent cache misses. Descending from 64 nodes at once gave 0.88 ms at a somewhat lower load.

| Queries of another key, three alternating runs | p50, ms | p99, ms |
|---|---|---|
| The same updates, without `progress_top` | 0.17, 0.18, 0.18 | 4.4, 4.7, 5.1 |
| With it | 0.26, 0.28, 0.34 | 5.4, 3.9, 5.9 |
| And a board of 100 drawn every 10 ms | 0.28, 0.32, 0.32 | 4.5, 5.8, 6.3 |

The medians of the p99 differ by 15% and by a further 8%, but runs of one kind differ by up to 50%: scheduling sets this p99, so the target of 10% is
neither shown nor refuted. The median does rise. The index took about 11% of the engine's core, before its search became branch-free.

## Counting beyond the top scores

The sorted array moves up to `k` scores for each update, which is 8 MB at a million. `progress_above` therefore keeps all scores in a second structure.

| Option | Verdict |
|---|---|
| A Fenwick tree over scores | Not built: the cap can be 2^63. |
| A B-tree with counts | Not built. It needs removal with rebalancing, and a third level pays only far beyond a million members. |
| **Sorted chunks of up to 512 scores, with arrays of their last scores and lengths** | Chosen. An update moves at most 4 KiB twice, and a query adds at most 8,000 lengths for a million members. |

Adding the setting to a map that has an index builds the whole index again. That reuses the existing backfill, but `TOP` waits too, and the old index is freed in one turn.

## Cheaper upkeep

A program raised random scores of a million members in groups of 256, with the store's prefetches, small pages and thin LTO. Old and new ran at the same time on a busy machine, so only figures of one row compare.

| ns for a score | Old | New | Verdict |
|---|---|---|---|
| Only the map | 333 | 300 | The same code |
| The map, and a tree that takes 64 changes at once: existing members; new ones | 1,217; 1,405 | 1,722; 2,470 | **Reverted** |
| The old tree with the new counts: two pairs | 2,643; 2,278 | 2,635; 1,309 | Kept |
| The same on idle cores of that machine, one after the other | 1,492; 1,722; 1,904 | 1,814; 1,130; 1,841 | |

Unchanged code varied by 1.7 times between those runs, so they resolve no gain. The counts' share of the samples fell from 26% to 16%, and that is the only evidence.
Three replicas took about 200,000 scores a second on one core each, before and with both changes. **The target of 500,000 is missed.**

The counts now have chunks of up to 1,024 distinct scores. A change is appended to its chunk, which merges 64 at once, and a query scans both. `ABOVE` takes about 3.4 to 4 µs instead of 3, and the memory is the same.

The batched tree searched once instead of twice, but had to load its nodes where the store prefetches them, since the crate has no unsafe code. Two other patterns of loads were no reliable gain either.
Deferring the upkeep saves nothing while the board has readers, and another thread would copy a leaf of 1 KB for each change.
That was wrong: a thread that shares the index under a lock copies nothing, and [meets the target](deferred-indexes.md).
