# The stage trace

Prizes missed their target by 70 to 100 ms on 200 machines, and neither the generator's histograms nor a profile could say where a slow one had waited.
`latchdb serve --trace-file` records when one batch in 128 passes each stage at each replica, and `benchmarks/stage_trace/` follows the copy that arrived first.

| Choice | Why |
|---|---|
| A hash of the stream and the sequence selects the batches. | Every replica selects the same ones, so no message carries a trace ID, and the wire format is unchanged. |
| A virtual seal every 50 ms stands for real rounds. | A seal depends only on the watermarks, so the trace need not know any key. |
| The state is global, and nothing reads it back. | The deterministic crates keep their interfaces, and the simulator never turns it on. |
| Two files of 64 MiB, and a buffer of 10 MiB that drops and counts records | A forgotten trace or a stalled disk cannot fill a disk or the memory. |

With the trace on, three alternating runs at 2 million updates a second on three replicas had the engine thread at 58 to 63% of a core against 56 to 58, and the peer thread at 15 to 17% against 13 to 14.
The prizes' p99 was 10.0 to 11.1 ms against 9.5 to 10.5. Fifteen replicas with one batch in 16 each wrote about 25 kB a second. With the trace off, each hook loads one word; that cost was not measured.

The rest is the first traced run: release 0.5.0 at the peak, on 200 two-core machines. Times are in ms, and pairs are p50 / p99.

## Threshold answers

The trace gives 27 / 88, and the generator 35 / 125. The difference is the send interval and the client connections, which are not traced.

| Mean | Typical | Slowest 1% |
|---|---|---|
| Batch interval (4), origin's tick (3.6), hub's tick (16.5) | 2.4, 0.8, 5.3 | 3.4, 0.7, 6.8 |
| Six network hops, with the receiver's wait for a core | 8.6 | 45 |
| Remote log at the reader | 2.6 | 33 |
| Log sync | 0.7 | 1 |
| Waits for threads, and the join | 6.6 | 33 |

The tail comes from machines without CPU. Five cause 52% of the slowest samples, and the reader is the cause in 69%. The worst readers had 43 to 47%
steal time. Without origins and readers above 15%, the p99 is 64. At 6% of the load, the p99 was still 92.

## Seals

The trace gives 348 / 516. B is the origin whose watermark arrives last, and A the origin whose timestamp reached B last.

| Mean | Typical | Slowest 1% |
|---|---|---|
| Two one-way delays | 228 | 218 |
| A: clock lag, next batch, commit | 29 | 69 |
| Broadcast to B, and apply | 40 | 64 |
| B: next batch, commit | 28 | 124 |
| Broadcast to the reader, and apply | 24 | 73 |

A seal takes the maximum over 60 origins twice. One origin with 43% steal time caused 65% of the slowest seals, and was never demoted.
Demotion needs a round trip of 100 ms, and a paused process sends no probes, so its own round trips hide its pauses.

An origin that is behind announces its region's highest watermark, less 20 ms. The first analysis put the whole first leg of such seals into one
stage. B's real lag behind its region's first origin is 8 typically and 36 in the slowest 1%, and is included above.
