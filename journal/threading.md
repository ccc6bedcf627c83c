# Threads and sockets of a replica process

**Problem.** A replica has two cores, for joins, 39 or more peers and up to 10,000 clients. `Replica` is a
single-threaded state machine, so the question is what runs beside it, and how work crosses between threads.

**Choice.** One engine thread, one log thread, one checkpoint thread at nice 5, and two tokio runtimes: one for clients
and one for peers. The engine takes its whole queue in one swap, and a producer makes a system call only if the engine is
asleep. It collects a turn's outputs before it wakes anyone. While it sleeps, a client thread may run the turn of a
[small query](query-latency.md) itself.

All figures are from `experiments/server_variants/measure.py`: three replicas on loopback with one client thread each,
variants alternated, three runs in order. The 32-core AMD EPYC machine had a load average of 40 to 100 from other work,
so figures vary by up to 2x and only large or consistent differences mean anything. CPU time is summed over the three
replicas, in nanoseconds per acknowledged update. None of this was measured on dedicated two-core machines.

## Peers need their own thread

The first version had one runtime for all sockets, to keep the thread count at the core count. That was a wrong guess.
With 10,000 connections that each send one update at a time, the socket thread saturates, at about 23 µs a request, two
thirds of it in the kernel. Tokio runs tasks in order of arrival, so a mirror's acknowledgement waited behind thousands
of clients. So would probes and relayed batches: one overloaded replica would delay answers everywhere.

| 10,000 connections to one replica | Mean submission to commit, ms | Updates/s | Socket CPU at 300,000/s of `peak` (log thread) |
|---|---|---|---|
| One runtime | 107.5, 66.6, 93.4 | 31k, 53k, 49k | 1255 (950), 1877 (1421), 2527 (1889) |
| Separate peer runtime | 1.5, 4.3, 1.5 | 34k, 33k, 47k | 1559 (1273), 1567 (1188), 2034 (1426) |

The log thread does the same work in both, so it shows the machine's noise. Relative to it, the split costs nothing that
these runs can resolve. The clients still wait in their own queue: closed-loop p50 was about 250 ms before the split, and
throughput did not rise. Fewer system calls per request, as with io_uring, were not tried. A connection costs about 9 KiB.

## Pipelines that mix updates and queries

A query must see the updates before it, so it waits for their commit. It should not see the updates after it, which
Redis users expect. And a query after a `WAIT` must not be answered first, or replies in order would move backward.

| Option | Commands/s, alternating on random keys |
|---|---|
| An update waits until every earlier query is submitted | 1,595; 1,813; 2,982 |
| Updates never wait | Not built: `ATLEAST k 2` could answer yes because of a later command |
| An update waits only if a pending query reads its key | 439,000; 517,000; 745,000 |

The last costs one hash insertion per query, and nothing for a pipeline of updates only. A pipeline that keeps reading and
then writing one key still pays a commit for each alternation. A property test compares pipelined replies with sequential
ones under any order of responses. It fails when either ordering rule is removed.

## Variants that were not adopted, and TLS

These were measured with one runtime. Each cell is engine + sockets.

| Variant | `peak`, 300,000/s | Batches of 1,000, saturated | 300 connections, one update each |
|---|---|---|---|
| Default | 2034+1756, 1654+1145, 1541+1271 | 603+208, 653+212, 424+139 | 2825+4732, 2228+3475, 2696+4816 |
| mimalloc | 1825+1535, 1558+1223, 1627+1466 | 483+177, 719+261, 471+155 | 2496+3682, 2053+2962, 3123+5045 |
| The engine writes to peer sockets | 2007+1003, 1876+918, 1858+1005 | 615+151, 518+127, 480+120 | 2652+3066, 2605+3315, 2905+4005 |
| TLS and tokens everywhere | 1734+1526, 1588+1381, 1641+1671 | 573+272, 513+235, 481+218 | Not measured |

- **mimalloc** looked 10 to 20% better after two runs of the last column, and the third reversed that. It raised the peak
  resident size of a small replica from 44 to 74-84 MiB. It was not adopted on these figures, but later, in `136c574`.
- **Direct writes** take 21% off the socket thread at `peak` and add 13% to the engine, by the medians. The total is
  about the same, but the engine is the one thread that cannot be scaled, its share would grow with the number of peers,
  and the variant handles neither TLS nor a full socket.
- **TLS** adds 20% to the socket threads at `peak` by the medians, which is 255 ns an update over three replicas. With
  large batches the medians differ by 13%, and by about 40% relative to the log thread. The engine does no cryptography.

## Reconnecting after a silent partition

TCP doubles its retransmission interval, so after a partition of a minute a connection can stay silent for most of
another. `TCP_USER_TIMEOUT` of 2 s ends it while the interval is still about a second, and overlapping connection
attempts every 200 ms replace the kernel's SYN backoff. Only accepted sockets have keepalive: together with the user
timeout, one lost probe would end a healthy connection. A timeout is not reported as `PeerDisconnected`.

The cost is that a peer that reads nothing for 2 s loses the queued messages, which repair then has to fetch. Tests cover
a stalled handshake and a stalled reader. The time to recover from real packet loss is reasoned, not measured.

## Pinning

On two-core machines the engine is busy for 63% of the time and runs for 38%, while a quarter of the machine is idle. So I
pinned it to one core, and the replica's other threads to the other, for every second 10 s of a run on 15 machines at 2 million
updates/s. The acknowledgement p99 was 35 to 47 ms either way. The network tunnel, which takes a third of a core, cannot be pinned
by the replica.
