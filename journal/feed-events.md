# Feed events and cursors

## Problem

Each group had its own table of events and its own B-trees of pending ones. A keyspace with 100 triggers of 10 groups
stalled the other replicas for 2 s, and a wiped replica with fired triggers took many times longer to rejoin. A cursor did
not name its group, and never returned to an event whose acknowledgement was lost.

## Storage

A trigger now has one table. A group has only an epoch for each key that it has acknowledged, and a bitmap by partition,
so firing touches no group. With those 1,000 groups, an unrelated update at another replica took at most 78 ms (one run).

Rejoin of a wiped replica, with 5 million keys that have fired three triggers, on a busy shared machine:

| Version | Seconds |
|---|---|
| A table and B-trees for each group | 14.6, 14.7, 15.8, 17.9, 19.2 |
| A table for each trigger | 5.8 |
| Also prefetching while a snapshot is installed | 6.9, 8.4, 8.9, under three times the load |
| Prefetching in every join | 4.1, 4.7, 4.7 |
| No trigger | 1.0, 1.2 |

The third row was a wrong guess: a profile showed that this replica replays batches, and installs no snapshot. The rest
of the gap is one insertion for each event. A bitmap over the keyspace's own entries would avoid it, but entries move.

One bitmap for a whole trigger would be simpler than one for each partition. It was not built, because a poll of an empty
shard would scan the backlog of all the others.

## Redelivery

| Option | Verdict |
|---|---|
| The client libraries reset their cursor | Does nothing for RESP and HTTP consumers. |
| A cursor wraps around at the end of the feed | An event stream would spin, and a scan would never reach an empty page. |
| Replicas record each delivery | State for each consumer, which a failover loses. |
| **The cursor records when a range was delivered** | Chosen. A wrong clock only moves a redelivery. |
