# Unbatched reads

**Problem.** With 100 connections and one `ATLEAST` in flight on each, release 0.5.0 answered 0.26 times as many reads as Valkey on two cores, and 0.4 times on eight.
A socket thread could already [run a turn itself](query-latency.md), but that was a whole turn: timers, updates, checkpoints and a system call for the CPU time.

**Choice.** The socket thread runs only the query pipeline (`Replica::run_query_turn`). If any other work is due, the request goes to the engine thread.
A separate evaluator for decided reads would have repeated the rules for sessions, withheld sections and outdated answers. This way there is still one.
**It gains about 29% on two cores and nothing on eight, so the target of Valkey's rate is missed.**

## Options

`benchmarks/compare_peers.py` on an otherwise idle 32-core AMD EPYC virtual machine, with three replicas and runs of 1 s that alternated. The host disturbed two of the three rounds.
Cells are thousands of reads a second, as the median and the worst. Two cores have six runs, except where marked, and eight cores have three.

| Variant | 2 cores, 100 connections | 2,000 connections | Their p99, ms | 8 cores, 100 | 2,000 |
|---|---|---|---|---|---|
| A whole turn | 99 (80) | 134 (103) | 22 | 202 (89) | 427 (335) |
| A. A reply does not wake its own task, and each connection polls its own shutdown token. | 88 (85) | 122 (107) | 23 | | |
| **B. A, and only the query pipeline** | 128 (96) | 124 (104) | 23 | 194 (92) | 406 (240) |
| C. B, and every small query on its socket thread, with a spinning lock (three runs) | 115 (98) | 103 (74) | **114** | 195 (150) | 272 (253) |
| Valkey, with 3 or 8 shards (three runs) | 374 (256) | 431 (335) | 10 | 318 (254) | 535 (432) |

With one connection, B takes 87 µs of CPU time for a read against 100, and Valkey 60. A gained nothing alone. It stays because B was measured with it.

An earlier series on a quiet host, of three runs each, tried a second socket thread on two cores:

| Variant | Reads, 100 connections | Batched wins | Prize beside a flood of reads, p50 / p99 ms | Socket threads at the peak |
|---|---|---|---|---|
| A whole turn | 101 (88) | 1,080 (1,040) | 3.3 / 8.4 | |
| C | 123 (118) | 1,060 (1,050) | 4.9 / 8.8 | 13% of a core |
| C with `network_threads = 2` | 193 (172) | 966 (873) | 3.8 / 14.7 | 16% |
| Valkey | 377 (367) | 582 (559) | 6.7 / 13.3 | |

Prizes come first, so the default stays at one thread. C is `experiments/query-turns/every-small-query-on-its-thread.patch`, on `8aa73f85`.

## Wrong guesses

- **The turn is most of the cost.** It was about a fifth. With one replica loaded alone, omitting it changed the rate by less than the noise.
- **A busy socket thread should never hand a small query over.** The engine thread evaluates hundreds in one turn, on the other core. C gives that up.
  Its long tail probably comes from the runtime, whose local queue of 256 tasks overflows into a global one that it polls less often. That was not confirmed.
- **Loading one replica spares cores and changes nothing else.** The driver's threads then sleep, and each reply has to wake one. That wake-up was 28% of the replica's samples.

## A related handoff

The four threads of a cold lane shared a receiver behind a mutex, so each job woke two of them, and every write of the remote log is such a job. A queue that wakes the last sleeper
cut their context switches from 3.6 to 2.1 for a job, and their CPU time from 73 (84) to 48 (65) µs. Those are three alternating runs of six replicas on a busy machine, and include the sleep of a simulated sync.

## Without a request

A query that is the only pending command of its connection is now answered in place, under the engine's lock: no group, route, channel or turn. `queries/immediate.rs` calls the pipeline's own checks,
and leaves every error and wait to it. A socket thread spins for up to 40 µs, because one request that goes to the engine thread makes the next ones find the lock taken.

One replica had two idle cores of a machine that was otherwise overloaded, and the driver had five. Builds had no link-time optimization. Cells are thousands of reads a second, in alternating runs of 1.5 s.

| Variant | 100 connections | 2,000 | Their p99, ms | Batched wins |
|---|---|---|---|---|
| B | 57; 53; 42 | 52; 33; 33 | 53 to 70 | 679; 689; 595 |
| In place | 51; 57; 53 | 51; 37; 35 | **129 to 182** | 723; 607; 710 |
| In place, `network_threads = 2` | 137; 101; 141 | 84; 77; 85 | 70 to 77 | 870; 746; 668 |
| Valkey with two shards | 174; 171; 165 | 104; 116; 99 | 22 to 33 | 213; 251; 152 |
| Another series, both with two threads: B; in place | 84; 93 and 121; 98 | | | |

**That is 0.3 times Valkey by default, and 0.6 to 0.85 times with two threads, so the target is still missed.** With one thread, the gain is within the noise, and the tail of 2,000 connections is longer.
That tail was 327 ms until the runtime polled its global queue at every other task, which supports the guess about its overflow.

With all threads of the replica on one core, the gain is clear: 38,000 to 39,000 reads a second became 53,000 to 75,000, and the p99 of 2,000 connections fell from 211 to 286 ms to 102 to 131.
Using the engine thread whenever the global queue is long, instead of polling it more often, left that p99 at 202 to 276 ms, and was dropped.

Beside reads from a driver of two cores, which did not saturate the replicas, a prize had a p99 of 5.5, 6.8 and 5.1 ms with one thread, and 8.4, 3.4 and 3.9 with two.
The default stays at one, because the second thread's cost to prizes is not measured under saturation or at the peak.

Beside 50,000 scores a second and with two threads, 48 readers got 6,600 to 9,300 boards of 100 and 21,000 to 27,000 ranks a second. Valkey got 37,000 and 55,000, but took only 13,000 scores a second meanwhile.
Each of those needs two round trips here, and one there.

## What stands in the way

Before this change, 70% of the socket thread's samples were in the kernel, so no loop can gain more than a third on one thread. Valkey's rate needs both cores, and fewer system calls than two for each read.

## One runtime for each thread

The long tail at 2,000 connections came with `967c50e0`, which answers in place. A connection then becomes ready again at once, and those in the runtime's overflow queue starve. The global queue interval of 2 (`16ba6b95`)
was a partial remedy, not the cause. Each client thread now has a runtime of its own, whose one queue has no limit. The peer runtime has the default interval again, which was not measured.

One replica had two reserved cores of a busy machine. Builds had no link-time optimization. Cells are thousands of reads a second, in three alternating runs of 1 s.

| Variant | 100 connections | 2,000 | Their p99, ms | Batched wins |
|---|---|---|---|---|
| Work stealing, one thread | 62; 63; 45 | 33; 36; 32 | 194; 191; 205 | 578; 730; 610 |
| **Own runtimes, two threads** | 110; 98; 53 | 88; 70; 45 | **43; 60; 63** | 567; 745; 491 |
| Valkey with two shards | 192; 152; 149 | 154; 94; 105 | 21; 38; 32 | 200; 155; 191 |
| One earlier run: own runtime, one thread | 47 | 39 | 59 | 619 |
| One earlier run: work stealing, two threads | 100 | 69 | 93 | 466 |

So the runtime shortens the tail, and the second thread raises the rate, **to 0.35 to 0.65 times Valkey's. The target is missed.**

With a second thread for every other connection, the peak's prize p99 on three replicas was 17, 38 and 11 ms against 10, 13 and 11. That may be noise, but prizes come first.
The second thread of two cores therefore gets connections only while the first has 16. The tables here precede that rule. Beside a flood of reads, a prize had a p99 of 12.5 and 7.2 ms with two threads, and 12.9 and 9.0 with one.

The cost is that no thread takes over the connections of a busy one. Beside 200 readers of large pages, the slowest small query took 17 to 38 ms against 17 to 22, in four runs on eight cores.

A read takes 16 to 18 µs of CPU time against Valkey's 10 to 13, with the same two system calls. The largest functions outside the kernel have about 3% each. The rest of the gap needs fewer system calls, such as with io_uring.

## Against Valkey now

| Measure | Figure | Target |
|---|---|---|
| Batched wins, one replica loaded | 2.6 to 4.8 times | |
| Batched wins, three replicas, and a driver of two cores | 1.0 to 1.1 million/s against 0.53 to 0.77, or **1.4 to 2.1 times** | 3 |
| Unbatched reads on two cores | 0.35 to 0.65 times | 1 |
| A prize at another replica, p99, two runs | 3.0 and 4.0 ms against 0.9 and 1.1 | 1.9 ms |

The [earlier 3.1 to 3.5 times](engine-time.md) had link-time optimization. The build before this change took 1.1 and 1.3 million wins a second here. Eight cores were not measured again.
