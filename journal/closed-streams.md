# Closed streams and removed members

## Problem

Every restart and every suspected failure closes a stream, and no replica forgets one. At 30,000, an empty replica took
half a minute to rejoin. At 400,000, the offer of a state delta exceeded the frame limit, and its source panicked.
Removed members slowed every write, and the 4,096th replica ever was refused.

All times here are from three replicas on one 32-core machine whose load average was 70 to 140. They show orders of
magnitude only. The changes were not measured one by one.

## What visited every closed stream

| Work | Now |
|---|---|
| Truncation rounds and gossip replies listed all retired streams that a frontier implies | They list those that it does **not** imply, by reference counting from the streams that are not retired |
| An empty replica fetched each retired stream, and each reply scanned all gaps: quadratic | A reply names the oldest 512 of each region |
| An audit compared every stream with every disk | It takes 256 of each class of equivalent streams. Finding the classes is still linear while a disk is empty. |
| A checkpoint copied and encoded the table in one turn | 512 retired streams a step |
| `STATUS` | One timestamp for each origin |

| 30,000 closed streams, same data, checkpoints every 2 s | `b70c83b` | The first three changes | All, at twice the load average |
|---|---|---|---|
| Rejoin of an empty replica, three times | over 30, over 30, 22.4 s | 1.1, 0.9, 0.9 s | 1.0, 1.1, 1.2 s |
| Write p99 | 175 ms | 21 ms | 72 ms |

Still linear: the request and the offer of a state delta, the start of a backup, a promise by a holder that has lost its
log, and the walk along the successors of a writer's stream, whose result is cached.

## What failed

The offer has the whole table, 180 bytes a stream, so it passes 64 MiB at about 370,000. It is now dropped with an error
in the log. Raising the limit to 1 GiB seemed a cheap way to let such a replica rejoin. With 400,000 streams, of which
370,000 were synthetic, it did not rejoin within 30 s in three attempts: turns took up to 7 s at the receiver and 45 s at the
source, which copies the table three times and encodes it twice. That was reverted, but a source still does this work before
the message is dropped. Retired streams should instead travel as chunks of the delta, from the checkpoint's `TableScan`.

## Forgetting

The table is now small, so `TableScan` is deleted. `stream/src/table/forgetting.rs` has the rules. These came first, on paper:

| Option | Why not |
|---|---|
| A **horizon**: a batch declares every generation below it dead | A cut-off pair can acknowledge updates on a stream below it, so it needs a barrier over all members. One blocked disk both closes streams by the thousand and blocks that barrier. IDs would have to show their generation, in 36 bits. |
| A batch lists the streams to forget | Two such batches can be applied in either order, so each needs a dependency on a frontier. A double loss could then strand one more kind of batch. |
| Contract the graph of counted streams through a forgotten one | Exact for known edges. An admission or a `Close` that names it can arrive later, and lowers what its successors inherit. Ignoring that lets a key become final early. |
| Send such late edges to one node that stands for all forgotten streams | Safe, but the watermark then depends on the order of application, so a session could read a final key as pending. |
| Let a late `Close` lose its successor, and expire its writers | The successor of the genesis stream owns every alias of a home region, which would be refused for good. |

The chosen rule is local, and changes nothing that can be observed. The set of forgotten IDs is exact, so it needs no barrier. Its
price is one range for each process that ever owned a stream: 200 replicas that restart weekly add at most 100 KB a year to a
checkpoint. Merging those ranges would need the horizon's barrier.

| Check | Size | Result |
|---|---|---|
| Model, four streams and four entries | 118,751 states | No violation |
| Three regions, partial adoption, against a table that forgets nothing | 300 runs of 150 entries | Equal watermarks |
| Schedules, most with `retained_stream_count` of 0 to 3 | 4,000; 84,007 forgotten streams, summed over processes | No failure |
| One process, at the table alone | 1,000,000 streams | Two streams and one range remain |

Two wrong guesses. A forgotten stream first had a huge sequence in gossip; a receiver takes an advertised sequence as committed,
and would have applied the discarded tail of its own log. And a scripted test expected forgetting while two of six replicas were cut
off and a third kept restarting, which leaves no majority of checkpoints.

## Removed members

The batch interval was proportional to the replicas ever created, which was the slowdown. Gossip also listed each removed
replica; it now has at most one range more than there are members. After 1,000 removals, the seal p50 was 62 ms in
`b70c83b` and is 18 ms now, from 16 ms in both, in one run each.

Stored stream IDs have a 12-bit origin and 52 random bits, so the origin could not simply be widened. Reusing IDs was
rejected: removals are not ordered with the catalog, and closed streams name their holders for good. Origin 4,095 was never
issued, so it now introduces a 16-bit origin and 36 random bits. One origin's streams could collide in so few, so an origin
draws again if its table has the ID. Writer IDs give up 4 of their 51 random bits. The limit is now 65,535, which is 27 years of
replacing 200 replicas monthly.

## The catalog

A replay of the catalog ran no maintenance, so each change visited every keyspace that was retired before it, and it logged and
propagated each change by itself. The history was also kept decoded, and copied for each checkpoint. Those are fixed, and a peer gets it
in pages of 4 MiB. It is not compacted: indexes are positions in it, and retired names are not reused.

## Against a new cluster

`benchmarks/measure_age.py`: two clusters of three replicas with a million keys each, in memory-backed directories, at a load average of
50 to 100. Each cell is aged divided by new, of the medians of three alternating runs. A new cluster had 0.4 to 1.0 ms, 8 to 9 ms,
96 to 107 MiB, 88 MiB and 0.4 to 0.7 s. The changes were not measured one by one.

| Age | Write p50 | Seal p50 | Resident | Resident after a rejoin | Rejoin |
|---|---|---|---|---|---|
| 100,000 closed streams | 1.07 | 1.01 | 1.22 | 1.03 | 1.68 |
| 10,000, once peers name a forgotten stream in their first reply | 0.95 | 1.00 | 1.24 | 1.03 | 1.24 |
| 10 million writers | 0.88 | 1.05 | 2.19 | 1.05 | 1.39 |
| 10,000 removed members, 50 at a time, before the catalog's changes | 0.93 | 0.96 | 1.38 | | 1.89 |
| 10,000, 250 at a time, after them | 1.10 | 1.05 | 1.18 | 1.16 | 0.91 |
| 10,000 retired keyspaces with one trigger, before | 0.73 | 1.05 | 2.04 | | 8.73 |
| 2,000, after | 0.84 | 0.90 | 1.26 | 1.29 | 1.08 |

The new cluster rejoins by replay, and one that has forgotten streams by a state delta. The first memory column includes the
cache of batches, which aging fills up to 96 MiB; that probably explains the writers.
A million streams would take 80 minutes here, and 100 million writers two hours.

## Retired keyspaces

A retired keyspace seemed to cost 13 KB for good, and the catalog's history was blamed. A counting allocator found 1,945 bytes in the store, 545 of
them in the schema, for a keyspace with one trigger of two groups. All 10,000 add 0.7 MiB to a checkpoint.

| Change | Gain, in the store alone, one run |
|---|---|
| A trigger or group without events keeps no table | 1,560 bytes instead of 1,945 |
| A retirement copies one definition, not all live ones | With the first, 8,160 are replayed in 101 ms instead of 229 ms |
| The client threads' index of triggers is updated, not rebuilt for each change | Not measured by itself |

With 10,000, in a development build at a load average of 50 to 90, as ratios to a new cluster:

| | Write p50 | Seal p50 | Resident | Resident after a rejoin | Rejoin |
|---|---|---|---|---|---|
| Before | 0.76 | 0.98 | 1.92 | 2.37 | 2.03 |
| After | 0.86 | 1.00 | 1.84 | 2.22 | 2.15 |
| After, with `cache_bytes_per_region` of 4 MB in both clusters | 0.96 | 0.99 | 1.44 | 1.34 | 1.14 |

So the changes gain little, and the target of 1.2 is missed. Half the excess, and most of the rejoin, is the cache of batches: ten minutes of
catalog changes fill it with empty batches, and an empty replica replays them. That part is bounded. About 3 KB a keyspace remain
after a rejoin. Removing them needs sparse indexes in the store and the schema, which adds a lookup to every update, and was not built.
