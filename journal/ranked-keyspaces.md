# Ranked keyspaces

## The problem

A leaderboard had to be one map. Each win was then a second write to one hot key in one shard, the top ten with names took two commands, and no trigger could pay a rank.

## The index

Each replica keeps a sorted set of `(score, 16 bits of the name's hash, entry ID)`. No file has it: a restart rebuilds it from the keys that it loads.

| Question | Choice | Why not the other |
|---|---|---|
| The order of equal scores | The hash, and then the name, which only a page reads | By name, each comparison is a cache miss, and millions of players tie. By entry ID, a cursor would be valid at only one replica. |
| The old score of a key | Computed before each change | Storing it takes 8 more bytes a key. |
| Scores above `progress_cap` | Indexed exactly, and clamped in live answers | With clamped scores, final ranks would tie wrongly. |
| Keys on disk | Each keeps its entry and its total, and a change loads it | Without the load, a new event may repeat a cold one, and a session would miss its own win. An index on disk would let keys leave memory, and is not built. |

`benchmarks/measure_standings.py` gives 10 million players a score, and then sends 10 million wins to uniformly random ones, as fast as three replicas of two cores take them.
No win shares a cache line with an earlier one, so this is the worst case. The rest of the machine was busy. Up to 8% of the commands of a run were refused as overload, and count in its rate.

| Index | Wins a second | Engine time for a win | More resident bytes a key | Page of 100, median; p99 |
|---|---|---|---|---|
| None, three runs | 1.63, 1.67, 1.65 million | 513 to 542 ns | | |
| A B-tree with leaves of 64, and 64 prefetched changes at once, one run | 0.50 million | 1,877 ns | 11 to 16 | 0.5; 1.3 ms |
| **Buffered segments,** three runs | 0.92, 1.02, 0.90 million | 899 to 1,015 ns | 12 to 13 after the load; 12 to 18 after the wins | 0.3 to 0.5; 0.7 to 1.2 ms |

The times of a page include a Python client. The top ten took 0.07 to 0.16 ms, and `ABOVE` 0.07 to 0.13 ms.

**The saturated rate falls by 39 to 45%, against a target of 20%.** Alone, the segments take about 240 ns for a win, which is one removal and one insertion. The remaining 200 ns were not profiled.
The [next design](deferred-indexes.md) moved the upkeep to another thread, and corrects this benchmark.

What failed:

- **The B-tree.** I expected 200 ns from prefetching. Each change touched about 13 cache lines in several small pages, and leaves were often reallocated.
- **Segments as single arrays** held under 16 bytes a key, but 22 were resident. All grew in step, and left each size class of the allocator partly used. Blocks of 3 KB took 13 to 15.
- **Segments of 4,096 or 16,384 items** were no faster than those of 8,192.

## Pages above the cap

A cursor has the clamped score of its row, and the next page continued from that key's current exact score. When the key rose between two pages, an ascending scan
returned 6 of 20 keys and ended. Alternating between two replicas with different exact scores, it returned 3 of 20. The tests are `pages_have_each_key_above_the_cap_once_*`.

| Option | Outcome |
|---|---|
| The exact score in the cursor | Not built. The libraries build each shard's cursor from a merged row, which has only the clamped score. Replicas would still differ in the order. |
| Sorting the keys above the cap for each page | Not built. With a low cap, each page would read the whole keyspace. |
| A second tree for the keys that have reached the cap, in the order of their hashes (**chosen**) | No format changes, and final ranks use the first tree as before. |

Such a key takes 14 more bytes by the estimate of the index, and one more insertion in its lifetime. Other changes pay two comparisons, which were not measured.
If more than ten keys have reached the cap, the top ten are now an arbitrary ten of them, as they already were for maps and across shards.

## Paying a rank across shards

Once a keyspace is final, each shard reports its highest distinct scores with their counts, in the report that rules already exchange. A shard that has all reports records their merge in its catalog.
The trigger is then a threshold on the sealed keyspace, so feeds, cold keys, backups and exports need nothing new.

| Option | Why not |
|---|---|
| A rule that copies each shard's best keys into one key | The events would belong to that key's shard, and not to the players' keys. Ties make its size unbounded. |
| Each replica asks the other shards itself, and stores nothing | A restart during another shard's outage would withdraw the events, and an export would lack them. |
| A request of its own for the scores | It was built first, and repeated the timers and IDs of the rule reports. |

The decision can reach a replica before the last wins do, so the trigger also needs the local seal. It waits for every group to be active, because a group without backfill would take the events for old ones.

`tools/models/src/rank_decision.rs` was written after this code, and found no fault in 960,000 states. Each of its six mutants has a violation. It omits restores and losses.

A plain `RANK` needs `SHARD i`, since a rank within one shard looks like the real one. `ABOVE .. FINAL` exists because the live count is clamped, and does not show that a shard is final.

## Limits

- A ranked keyspace takes about 100 bytes a key until it is retired. An index on disk is not built, so new keys are refused once ranked keys have 60% of the memory limit, which is below the threshold of eviction.
  A rule's update belongs to an acknowledged result, and its origin cannot see the keys of another shard. So the source of the rule refuses new keys instead, also the results of known players.
- A client can choose names with equal hashes. A page then sorts all of those that have one score.
- A page is built in one turn of the engine, whatever its `COUNT`.
