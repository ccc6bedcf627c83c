# Scheduling on two cores

## The question

On 200 machines, the peer thread computes for 13% of the time and waits for a core for 28%. A prize passes that thread about twelve times, and the engine four times.
Linux lets any thread ask for a shorter time slice, or a lower priority. Does either shorten prizes?

The competitors are the kernel's network path and the host, which processes on one machine do not have. Five regions of 14 are the smallest cluster with trees and learners, and each machine still joins the whole peak.

## First attempt: inconclusive

One run of 252 s changed the settings of all replicas every 6 s, in six random orders. Each cell is the trimmed mean of 30 seconds' quantiles, in ms.

| Threads that wait for sockets and disks | Engine | Prize p50 | Seal p50 | Acknowledgement p99 |
|---|---|---|---|---|
| Default | Default | 47.0 | 412 | 114 |
| Default | Nice 5 | 47.7 | 453 | 104 |
| Slice of 0.3 ms | Default | 47.2 | 395 | 96 |
| The same | Nice 5 | 49.2 | 413 | 96 |
| The same | Slice of 0.3 ms | 47.7 | 404 | 108 |
| The same | Slice of 10 ms | 47.3 | 386 | 90 |
| The same | Pinned to one core | 47.1 | 383 | 83 |

The median prize does not move. Its p99 was a miss in nearly every second, because of [slow learners](slow-learners.md), so the run cannot decide the question.

## Second attempt

The same cluster size, with backlogs that are replaced and with fewer bytes. Does a run of four minutes now have a p99, and do the time slices change it?

One run of 245 s changed the settings every 6 s, in ten random orders. Each cell is the trimmed mean of 50 seconds' quantiles.

| Threads that wait for sockets and disks | Engine | Prize p50; p99 | Seal p50; p99 | Acknowledgement p99 |
|---|---|---|---|---|
| Default | Default | 35; 113 | 342; 436 | 80 |
| Slice of 0.3 ms | Default | 35; 101 | 346; 428 | 80 |
| The same | Slice of 10 ms | 36; 134 | 350; 479 | 81 |
| The same | Pinned to one core | 36; 112 | 349; 447 | 88 |

**No setting has a resolved gain, so none is built.** The two best of the first attempt were the worst here. One stall of a host moves a mean more than any setting does.

The whole run missed no prize, and had a p99 of 116 ms for prizes, 482 for seals and 79 for queries. No replica needed a state delta, so the run shows that its machines kept up, and not the gain of replacing a backlog.
