# Release 0.5.0 at full size: where the time goes

Release 0.5.0 (`02290438`) on 200 two-core virtual machines and 25 generators, with TLS, default settings and the peak of [the benchmark](../docs/benchmarking.md#the-workload). No machine was excluded.
The network had a 60,000-byte MTU and BBR, which hide most of the cost of loss ([real packets](real-packets.md)). Runs lasted 20 to 35 s, and those with cuts 180 s.
None of 425 million verified answers in 21 runs was wrong. Times are ms, as p50 / p99, unless stated. The [stage trace](stage-trace.md) has every stage of one run.

| | Threshold, beyond the one-way delay | Sealed | Acknowledgement | Heal after a cut of 90 s, under load |
|---|---|---|---|---|
| Took | 35 / 125 | 364 / 584 | 16 / 94 | Answers normal after 17 s |
| Limit | 10 / 58 | 238 on average, 260 at most | 8 / 52 | 2.7 s |
| How it was counted | Six null hops with a sync, beside the load, plus half a send interval | The two one-way delays | The same for four hops | 162 MB at the 1.3 s + 120 MB/s of the path probe |
| Half; 90%; the last of the 40 cut-off machines | | | | Downloaded 4.7; 5.5; 6.3 s. Installed 8.8; 12.0; 14.5 s. |
| Why the last were last | Five machines cause 52% of the slowest 1%. The worst readers lost 43 to 47% of their CPU time to the host. The remote log is the largest stage in 39%. | One origin with 43% steal caused 65%, and was never demoted. | Not traced to the client | Not traced. The installation begins only after the download, on busy machines. |

| Share of time at the peak, median machine | |
|---|---|
| Both cores: user; kernel and interrupts; idle; stolen | 25%; 36%; 30%; 3% |
| Engine thread: computing; waiting for a core; waiting for input | 40%; 26%; 34% |
| Computing on other threads: peers; remote log; clients | 10%; 6%; 3% of a core |
| Outside the process, mostly the virtual network | 62% of a core |
| Remote log: writing and syncing | 45%, with 300 syncs a second. The disk takes 27 MB/s. |

So the steady state is at about twice the limit, machines are busy, and the tail is a few slow ones. The larger gaps are beyond it:

| Run | Threshold | Sealed | Acknowledgement | Query | Refused |
|---|---|---|---|---|---|
| The peak, four runs: p99 | 121 to 155 | 584 to 718 | 91 to 99 | 221 to 715 | None |
| Release 0.4.0 afterwards, two runs: p99 | 86, 108 | 442, 696 | 62, 115 | 140, 292 | None |
| Disks of 9,000 operations and 125 MiB a second | 41 / 143 | 386 / 675 | 19 / 88 | 15 / 844 | None |
| **3 million updates/s** | 59 / 297 | 461 / 1,009 | 25 / miss | 34 / 2,063 | **1.1%** |
| **A cut of 6 s** | Normal 10 s after the heal began | | **2,621** in the worst second | | None |
| **A cut of 90 s** | Normal after 17 s. From 33 s until the run ended at 51 s, over 1% of answers were missed again. | | **3,670** in the worst second | | None |

A heal takes about 2 s to reach every machine. After the longer cut, 46 replicas stopped being routable, and readiness was still changing after 70 s.

## Wrong guesses

Two unchanged clusters on the same machines stood in for separate streams, threads and connections. One had the wins and rounds. The other had the statistics, with longer ticks and a lower priority.

| Guess | Threshold | Sealed | Result |
|---|---|---|---|
| Statistics cause the tail. | 50 / 142; 42 / 125 | 459 / 733; 396 / 757 | No gain, for 0.25 more cores. Wins and rounds entirely alone had 27 / 113 and 386 / 747. |
| With three origins a region instead of twelve, that load has no tail. | 31 / 167; 31 / 100 | 358 / 670; 319 / 610 | The median seal gains 30 to 70 ms. The p99 needs the *right* three. |
| Separation shortens a heal. | Normal after 5 s and 15 s | | It helps after the short cut. After the long one, wins and rounds were over half of the bytes. |
| Separation helps under overload. | 50 / 143 at 3 million/s | 453 / 754 | It does, and queries of wins stay near 75. But 8% of the statistics were refused. |
| The host's pauses are the tail. | | | Only 0.05% of all time has over 20 ms of a pause ahead. A few machines are slow for many seconds instead. |
