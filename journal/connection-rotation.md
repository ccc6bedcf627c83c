# Rotating connections only under BBR

Broadcast to another region changed its TCP connection every 5.3 s, so that BBR never [paused a busy one](frame-path.md). A kernel without BBR keeps CUBIC, which restarts slow start
on a connection that has been idle. Each rotation then stalled broadcast for several round trips.

A replica now reads back the algorithm of its outbound sockets, and keeps the first connection unless that is BBR.

Two regions of three under CUBIC, with 1,500-byte packets, a round trip of 160 ms, no loss and 425,000 updates a second. Three alternating runs of 11 s:

| | Prize p99, ms | Seal p99, ms |
|---|---|---|
| Before | 566, 610, 564 | 922, 972, 920 |
| After | 21, 26, 44 | 200, 220, 348 |

This does nothing against loss, under which CUBIC's window still falls below a region's traffic.
