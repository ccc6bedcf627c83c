# Outputs before the bulk joins

## Problem

In the [trace of 200 machines](full-size-fewer-bytes.md), 73% of the slowest prizes had their largest stage at an origin that cut its batch late, or in a reader's turn. Each late cut lay at the end of a long turn.
A turn first joined urgent and bulk sections, and only then cut a batch, answered the waiting queries and started the remote write. On a machine that is short of CPU, the bulk joins of a turn took 13 ms of CPU time and up to 80 ms of real time.
The slowest reader also needed up to twelve such turns for one urgent section, because a turn applies only 128 KiB of those.

The same delay explains the 130 syncs a second of replicas that are not relays. A prize passes a relay's engine twice, and the median relay needed over 10 ms for a quarter of its frames.
It then passed the next frame on unapplied, that copy won, and all 39 other members synced it. At the leaves, 16 to 60% of the batches of a region arrived that way.

## Decision

| Change | Reason |
|---|---|
| A turn with 4 KiB of queued bulk sections has two parts. The first cuts the batch, answers woken queries, starts the remote write and sends frames. | Nothing of that needs the bulk sections. New queries mostly do, so they stay in the second part. |
| A backlog catches up for at most 8 ms of real time, and not while urgent sections wait. | The limit was in bytes, at the fastest recent rate. |
| A relay holds a frame for up to 20 ms instead of 10, and stops holding after eight late frames in a row instead of one. | The other relay's applied copy comes about 12 ms later, so a late relay now costs what a dead one does. |
