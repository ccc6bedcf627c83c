# The cost of a small query request

**Problem.** With long pipelines, queries ran at 2.8 to 3.9 times Valkey's rate. With 12 connections of 250, they ran at
0.9 to 1.2 times, against a target of 2.

No thread was saturated: the client socket thread was 55 to 65% busy, and the engine 45%. A closed loop of four
connections a replica is bound by its round trip, here 400 µs, and a request woke four threads: socket, engine, socket,
generator. A request of 16 queries still took 230 µs, so most of the time was not work on queries.

**Choice.** If the engine thread is asleep, the socket thread locks the replica and runs the turn itself. It does so for
at most 1,024 queries (at first 512) between two of its own sleeps. The turn is the ordinary one, so `Replica` and the simulator did not
change.

## Options

`experiments/query-turns/measure.py`, with `variants.patch` on `30ae56c`: three replicas of two cores on an otherwise idle
32-core AMD EPYC virtual machine. Thousands of queries a second, as the median and range of three runs of 2 s.

| Variant | RESP 12 x 250 | Client 12 x 250 | RESP 48 x 250 | RESP 12 x 16 | RESP 12 x 1 |
|---|---|---|---|---|---|
| Before | 6,863 (6,820-7,497) | 6,288 (6,005-6,801) | 10,505 (9,327-10,905) | 823 (780-860) | 58 (54-62) |
| Keys are hashed only before an update | 6,853 (6,675-7,422) | 6,497 (6,393-6,607) | 10,484 (9,988-11,908) | 815 (784-828) | 59 (53-62) |
| And the engine spins 50 µs before it sleeps | 7,218 (7,198-7,343) | 7,000 (6,645-7,285) | 10,761 (9,804-11,651) | 873 (740-914) | 61 (51-65) |
| Or the caller runs every request up to 512 | 7,453 (6,879-7,675) | 9,257 (9,102-9,619) | 8,580 (8,461-9,565) | 1,104 (1,079-1,394) | 80 (78-84) |
| Or the caller runs 512 per wake-up | 6,638 (6,359-7,432) | 8,390 (7,627-9,194) | 10,139 (9,373-10,461) | 1,162 (1,030-1,522) | 75 (70-99) |

- **Hashing** was about 4% of the socket thread's samples. The gain that this suggested is not visible in any run. The
  change stays because it removes work, and moves the set of read keys out of the pipeline.
- **Spinning** removes only one wake-up, and only if the next request comes in time. It gains 3 to 8%, mostly within the
  noise, and takes a core from the other threads.
- **The caller without a budget** loses 18% at 48 connections, where one thread then does the work of two.
- **A second client thread** (`network_threads = 2`) added 1 to 13% at RESP 12 x 250, and a quarter of a core.

The chosen variant was then alternated four times with its parent commit, `c81818b`:

| Load | Before | After |
|---|---|---|
| RESP 12 x 250, million/s | 6.6, 6.5, 6.9, 6.7 | 6.8, 7.2, 7.3, 6.4 |
| Client 12 x 250 | 5.9, 6.5, 6.6, 6.4 | 7.3, 8.3, 7.9, 7.8 |
| Client 48 x 250 | 11.6, 11.9, 11.8, 12.0 | 11.1, 11.8, 11.5, 11.4 |
| RESP 12 x 16 | 0.75, 0.80, 0.81, 0.75 | 1.13, 1.08, 1.12, 1.16 |
| Acknowledgement p99 at 2 million updates/s on 6 million keys, ms | 16.1, 7.9, 7.7, 7.5 | 6.9, 6.8, 6.9, 7.1 |

The fear was that a preempted socket thread would hold the lock and delay commits. The last row shows no such delay.

A pipeline of `FINAL .. WAIT` on final keys, which runs one command at a time, rose from 15,000 to 80,000 a second, in
single runs on different machines. Charging each request at least 32 queries was tried for a million single waiting
queries. On a busy machine, posting and answering them took 14.7, 13.3 and 12.3 s, against 14.7, 13.9 and 13.8 s without.
That is within the noise, so it was dropped.

## A second attempt

The profile of RESP 12 x 250 is flat: 20% parsing and packing, 25% evaluation, 35% kernel. Its four hottest instructions
were loads of values that had just been stored in narrower pieces, at about 2% each.

These runs are a third of the benchmark: one replica on two cores, its generator on two more, and 200,000 keys. Other work
kept the machine at a load average of 15 to 60, and one binary varied by 50% between runs. So the variants took turns, 15
times for 1 s each. Cells are medians in thousands of queries a second, from two such series.

| Variant | RESP 4 x 250 | Client 4 x 250 | RESP 16 x 250 |
|---|---|---|---|
| Valkey, one I/O thread | 1,123; 1,283 | | |
| Before | 2,999; 3,323 | 3,574; 4,083 | 5,004; 4,932 |
| Short evaluation and inlined parsing | 3,156 | 4,596 | 4,603 |
| And a budget of 1,024 | 3,279; 3,512 | 5,079; 5,680 | 4,988; 4,862 |
| Or a budget of 4,096 | 3,421 | 5,426 | 4,123 |
| **Short evaluation and a budget of 1,024**, second series | 3,450 | 5,544 | 4,812 |

- **Short evaluation.** `ATLEAST` on a number in the key table builds no `Cell` and resolves no path, a counter's padding
  is not decoded, and the result is built in place. The client gains 29%. Its slowest run of the final variant was 4,598,
  against 2,899 before.
- **The budget** of 1,024 fits four requests of 250, and adds 10% for the client. At 4,096, 16 connections lose 18%.
- **Inlined parsing** (`experiments/query-turns/inline-parsing.patch`) removed two of those stalls, and gained nothing.
  I had expected 10%. The samples moved to other instructions.

RESP gains 4%, which is within the noise, so its gap is not closed. It was 2.6 times Valkey here even before, but Valkey's
1.1 to 1.3 million were well below its 1.7 million a server on an idle machine, so that ratio does not meet the target.

## What remains

At RESP 12 x 250 the socket thread is now 75% busy, at about 80 µs a request. A request of 16 queries costs it 28 µs, so
a query costs about 220 ns, and the system calls the rest. Even fully busy, that thread would answer 9.4 million a second
over three replicas. More needs both cores to parse and to evaluate, and so a store that two threads can read.
