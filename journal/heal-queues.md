# What delayed a heal on busy machines

## Problem

On 200 two-core machines, [answers were normal 13 s after a cut of 6 s, and 19 s after one of 90 s](full-size-fewer-bytes.md#cuts-of-one-region). Acknowledgements took 3.5 s, 187 wins and results were refused, and 42 replicas stopped being routable.
The logs of that run, and [three runs on 70 machines](full-size-heal-trace.md), show five causes.

## Where the time goes

The cut of 90 s on 70 machines, before the changes. The limit is 2.7 s, [as counted before](full-size-0.5.0.md). Shares are those of both cores of eight machines in the cut region, from `perf`.

| Phase | Ends after, s: half; last | Computing | Network, in the process and outside | Idle |
|---|---|---|---|---|
| Request and offer | 0.4 | | | |
| Download of 139 MB | 3.2; 3.8 | Engine 14%, saving 9% | 53% | 11% |
| Installation | 6; 10 | Engine 35%, worker 15% | 26% | 13% |
| The batches of those seconds | 7; 12 | | | |
| For comparison, the replay after 6 s | 4; 6 | Engine 26%, remote log 6% | 38% | 18% |

No function has over 4% of a phase. The last machine lost 70% of a core to its host, and one machine is over 1% of 70, so it alone sets the time to normal.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| **A delta stopped for 5 s.** Its burst filled a queue of its own machines. The control lanes took that for an overflowing link, and repair yields for 5 s after one. | A source sent 130 MB/s, then 1 MB/s for 5 s, then 209 MB/s. On 200 machines, one region that was never cut got its delta 4.4 s after the scan, on all 40 replicas within 30 ms. That is most of the 10 s after the installation. That it had this cause is an inference. | The first overflow lasts 0.5 s, the second 2 s, and later ones 5 s. A narrow link that a hub reports is unaffected. |
| **Origins blocked results.** One that was behind announced the watermark of the fastest, and then accepted no sealable update until it had reached that. Later requests of the connection waited too. | Origins were `not_admitted` for 2 to 3 s, in the seconds with a median acknowledgement under 160 ms and a p99 of 1 to 2 s. 52 of the refusals said so. | Until 4 s after the first origin is current, each announces its own global watermark, and mirrors close no stream for that. |
| **Commits waited in interface queues.** Each member sends to most of its region, and every connection has its own window. | On 200 machines, the *median* acknowledgement in the cut region took 1 to 1.5 s while the bytes moved, and 60 ms during the installation. | With over two destinations in a site, two connections write at once, with buffers of 128 KiB. A large region has 3 MiB of fetches in flight instead of 12. |
| **The rules for one slow member fired at many.** | `lagging`, `backlogged` and `stalling` during the drain | For 10 s after the first origin is current, an impairment takes no replica out, stalls are not sampled, no origin is added, and no urgent update is shed for its queue time. |
| **A source had two scans, or none.** | The addressee of one region was a secondary source of another. Elsewhere a source's own shard expired before it could start, which cost 3 s. | An own shard starts with the snapshot, which was not measured. The other change is [reverted](#a-reverted-change). |

**The costs.** Seals wait up to 4 s for the slowest origin, and no longer only for the first. A replica that fails during a heal stays routable up to 10 s longer.
A repair on a link that is really full probes it twice more before it yields for 5 s.

## Results

One cluster of 70 machines at the peak, with a file that switched the variants between cuts. **Each cell is one cut,** and the order was that of the columns, so only large differences mean anything.
Acknowledgements are the p99 of the worst second, over all regions. Nothing was refused in any variant.

| | Four writers, 12 MiB | All off | No window | **Two writers, 3 MiB** | Target |
|---|---|---|---|---|---|
| 6 s: acknowledgement, ms | 1,049 | 279 | 180 | **147** | 250 |
| 6 s: normal after, s | 6 | 6 | 6 | **5** | 4 |
| 45 s: acknowledgement, ms | 1,049 | 492 | 360 | **Under 200** | 250 |
| 45 s: normal after, s | 12 | 19 | 20 | **14** | 6 |
| 45 s: the cut region has the delta, s | 4.9 | 8.3 | 7.5 | 6.7 | |
| 45 s: its source's pause, s | None | 5 | A shard expired | 1 | |
| Replicas that became unroutable within about 20 s of either heal | 3 | 9 | 5 | 1 | 0 |

The last variant also kept origins from owning stripes, and synced the delta every 2 MiB. Those two were not adopted, because the cut region's acknowledgements during the download were no better than in the first variant.
Within the cut region alone, the worst seconds of the last variant had 311 and 442 ms. The shedding rule came after this run, and has no measurement or test of its own.

**The window's own gain is not resolved.** Four writers did no better than none, here or on one machine. There, `measure_network.py heal --first-region-size 3 --replicas-per-region 18 --machine-mbit-per-s 100`, changed to uniform keys and six alternating cuts of 16 s, had worst seconds of 786, 442 and 246 ms with them,
and 524, 254 and 410 without. Its delta had only 5 MB, which fits the socket buffers. A region of 40 has three times the connections of one of 14, and has not run with the window.

## What stands in the way

- **CPU time.** A replica receives and sends the whole delta, and then installs it. That takes 6 s of the median machine's spare time, and twice that of the slowest. Only fewer bytes, or prizes that overtake the delta, would reach 6 s.
- **One source.** In a region of 14, no member was as fit as the source in three heals of four, so it sent 110 to 127 MB alone.
- **A learner that is ahead of its origin** still waits with its sealable updates, because the origin must first apply what the learner has. The libraries write to origins, so the benchmark barely shows it.

| Not built | Why |
|---|---|
| Installing another region's delta during its download | Machines are 11% idle then, so at most 0.4 s could overlap. The model `early_installation` shows that it would strand sessions after a second cut. |
| A delta after a short cut | By estimate, 40 MB instead of 73, but with a scan of 1 s and a pause. The gain is under a second. |
| Repeating the hedge of the last chunks | A lost request was my first guess for the late delta. Four such stalls would have failed its shard, and none did. |

## The local heal of 100 s

It took [3.5 s, and later 4.8 s](heals-under-cubic.md#a-long-cut), with a build that had no link-time optimization. With that optimization, one run each, `7825b324` had installed after 3.5 s, and `6c130f90` after 6.4 s. So there is no regression.

## A reverted change

Preferring a source that serves no other region was never measured, and it kept the test of the mutation `adoption_of_incomplete_region` from reaching its case. It is reverted. The run on 200 machines had it.
