# Large values on disk

## Problem

A key was the unit of cold storage. One `RANK` in a cold board of a million members loaded and sorted all of it. An open `map(tally)`,
which the manual recommends for a leaderboard, could not be evicted at all, so its event IDs filled the memory. So did the pending
events of a consumer that had stopped.

## Auxiliary records

A part of a value is a record of its own in the files of its keyspace. Merges, filters, checkpoints and parity treat it like any other.

| Option | Outcome |
|---|---|
| Divide every large value into ranges of members, with a directory | Not built. A state delta selects by the stamps of a value's leaves, which copying members into ranges loses. One update would rewrite 16 KiB. |
| A derived **rank index** beside the whole record (**chosen** for closed maps) | It doubles or triples the disk space of a large board. No other reader changes, and a damaged or absent block falls back to the load. |
| A record for each member of a `map(tally)` (**chosen**, a **split map**) | It is the record of an ordinary tally, with the stamps of its events, so a delta has only the new ones. |
| A new state of `Tally` that has only a total | Not built. Every join, encoding and digest would have to know it. With the totals beside the cell, a reader that knows nothing of them asks for the whole value, and is slow instead of wrong. |

A split map keeps the total of each member in memory, about 80 bytes, and the events since its last flush. A win needs no read.
It may repeat an event on disk, so a query first has the changed members read. It waits only for the changes before its first evaluation.

The digest of a map is a sum over pieces of 8 KiB whose boundaries depend on all earlier members. `MapDigester` computes the same sum from
a window of members, so replicas of any release still agree. A flush stores the result in the head. Computing it only when a digest asks
would save that pass, but a key without an entry would then add nothing to the sum of its files, and a mistake there stops the replica.

## Pending events

Eviction could already defer the events of a restore, and a sweep loaded them again. That now applies to any group with more pending events
than 1/32 of the threshold holds, once a whole rotation has freed nothing else. The sweep then keeps only that many in memory: it used to run
whenever memory was below the threshold, which would load and evict the backlog of an absent consumer forever.

The first version deferred as soon as the store was above its eviction threshold. `feed_forgets_cold_events_after_restart` then failed: it sets a low threshold,
and its reader acknowledges nothing, so it never got the later events. Deferral now also needs 73% of the memory limit.

## A reserve for the other keyspaces

Open sets still cannot move to disk, and a sealable one took the store to 100%, where every new win was refused.

| Option | Outcome |
|---|---|
| Refuse the largest keyspace from 95% on | Not built. The wins are often the largest, although they do not grow. |
| Let the urgent keyspaces that have grown little since 80% add another 5% (**chosen**) | The store accepts updates up to 110% of its limit, and one more growth of a table can follow. The replica still reports that it is full, and if an urgent keyspace has filled it, other regions list every keyspace as refusing. |

## Result

Each row is one run of a fault script, on three replicas. Only the first ran on idle cores.

| Script | Before, from the study of release 0.5.0 | Now |
|---|---|---|
| `rank_of_cold_board_loads_whole_board`: six boards of a million | 1,150 ms a rank | **1 ms** at the median of the last 18; 247 ms at most among all 24 |
| `abandoned_group_exhausts_memory`, under 64 MiB | Refusals from 400,000 rounds on | All 1.5 million are accepted. |
| `absent_payer_exhausts_memory`, under 32 MiB | Not run | 400,000 prizes are accepted, and all delivered after a restart. |
| `leaderboard_events_exhaust_memory`, under 24 MiB | Not run | 4 million wins, 32 MB of IDs, are accepted and count once. |

The latency of live standings on a split map under load was not measured.

## What remains

- **Records do not append.** A flush rewrites each changed member, and reads the whole map for its digest. So its cost grows with the map, although
  memory does not. Appending needs a merge that joins records, and a digest that is a sum over members, which is a new wire version.
- One tally is still read whole, whether it is a key or a member.
- A keyspace with a threshold trigger keeps its maps whole, because the trigger needs each total at once. So do tallies in a `record`.
- A rule, and a move that changes the type, load a split map whole. `PROGRESS .. TOP` loads a cold board that is not split.
- The backlog that `status` reports counts only the events in memory, and after a restart its age starts again.
