# Fewer refusals at peak, and smoother overload

**Problem.** With [the bulk window](bulk-window.md), a region of three still refused statistics at plain peak whenever one replica was slow for a second or two. Under
overload, its throughput dipped with every such episode. After a long cut with eviction, it [missed G2](parallel-repair.md).

## Causes and changes

| Cause | Change | Its own gain |
|---|---|---|
| Peers stopped all statistics once 32 MiB had been *committed* since a replica last had no backlog, however small that backlog was. They also stopped if two of three had any. | A growing backlog counts by its *size*, from an eighth of `inbox_bytes`, or after 15 s. The rule for a majority is deleted. | In `small_backlog_of_one_replica_makes_no_other_refuse`, the peers refuse nothing. If the size is not reported, they apply 19,041 of 24,600 updates. |
| Scans yielded only while received batches waited. But the window keeps that backlog short, and leaves the excess in the update queue. | Checkpoints, eviction and paced deltas also yield while an update has waited 10 ms. An awaited checkpoint then takes a tenth of the engine, and a fifth from 60% of the log. | Not isolated. With that fifth only from 70%, a scaled-down log reached `log_full` for statistics. |
| A window of 128 KiB is 18 ms of an origin's peak load, and a full one delays the wins of mixed requests. | It is 1 MiB until the queue shows sustained overload. | Not measured. |
| The engine wrote 40 bytes for each shed update, and then read them twice. | The client thread builds that list. | Those functions had about 5% of the engine's samples under overload. Throughput was not measured alone. |
| After a heal, peers that had been backlogged within 10 s were no secondary sources. | In a region of three, any peer that keeps up is one. | The accelerated cut of [the repairs](parallel-repair.md) went from 11.7 to 10.9 s, with a delta that was 14% larger. One run each, with the rows above too. |
| A source read its cold files after its tables, looked up the keys of other sources too, and installed its own delta meanwhile. | It filters by name first, reads beside the walk, and installs afterward. | With the row above, a small accelerated cut went from 6.9 to 4.1 s, and its longest scan from 4.0 to 1.3 s. One run each. |

On 12 reserved cores of a busy machine, `measure_endurance.py statistics --scale 0.6 --time-scale 0.45` had 3 of 40 seconds under 80% of the 90th percentile with these
changes, and 13 without. The lowest second rose from 2.61 to 3.00 million updates, and the median fell from 3.83 to 3.65 million. Each is one run.

## Against 0.3.0

`74cf366e` and 0.3.0 ran alternately with one generator, without TLS, on a virtual machine with 32 AMD EPYC cores. **Two measurements ran at once, on 16 cores each,**
and the cores waited 340 s for the host during the first two rows, and 85 s during the others. Every answer was verified.

| `measure_endurance.py`, three runs each | 0.3.0 | `74cf366e` | Target |
|---|---|---|---|
| `statistics`, 90 s: lowest second, million updates/s | 0; 0; 0 | 2.92; 2.21; 2.71 | |
| Median; 90th percentile | 4.88, 5.41, 5.34; 6.16, 7.13, 7.37 | 4.00, 4.26, 4.18; 5.00, 5.79, 5.33 | |
| Million updates not acknowledged, of 930 | 528; 483; 486 | 541; 520; 521 | |
| Seconds under 80% of that percentile | 48; 51; 59 | 45; 58; 52 | **Missed** |
| Wins and results refused, millions | 5.59; 4.43; 4.96 | 0; 0; 0 | Met |
| Seconds that were not normal; threshold p99, ms | 90, 90, 90; miss | 4, 4, 14; 191, 224, 296 | **Missed** |
| `burst --time-scale 0.17`, which is 10 s: lowest second | 0; 0; 0 | 2.12; 2.18; 1.65 | |
| Seconds under the peak | 19; 19; 25 | 0; 0; 2 | Met in two runs |
| Median; seconds until the backlog ended | 3.28, 3.63, 3.50; 80, 73, 80 | 2.87, 3.02, 2.92; 79, 76, 77 | |
| `recovery --age-hours 0.08 --time-scale 0.25`: a restart serves after, s | 16.8; 11.6; 12.7 | 13.5; 10.1; 9.0 | **Missed** |
| An empty replica serves after; is ready after, s | 15.0, 11.0, 11.2; 17.9, 12.6, 13.3 | 8.5, 7.7, 5.2; 9.9, 9.0, 5.7 | Met at this age |
| Updates refused meanwhile, millions | 2.34; 0; 1.95 | 0; 0; 0 | Met at this age |

No restart refused an update. The peak ended 60 s after the burst, before its backlog, so the time until answers are normal again is **not measured**. The store had 5 minutes of
tallies and rounds instead of 4 hours. The scaled-down run above did not predict the full one, whose `backlogged` refusals were still 70 to 163 million.

**A cut of 10 minutes while evicting,** one run of `74cf366e`, with the command of [the repairs](parallel-repair.md) and a limit of 3 GiB: none of 1.2 billion updates was refused.
But the last change came after **12.4 s, which misses the 10 s of G2,** and equal digests were confirmed after 27.6 s. The larger delta of 528 MB was scanned in 3.2 s, and
installed in 6.9, 7.3 and 9.0 s. With 4 GiB and the first five changes, the last installation of another run ended 5.5 s after the first request, and took 3.5 s.
So the installation at a replica that evicts is what remains. It was not profiled.

## What failed

- **Cold chunks first** was the first form of the last row. A slow consumer then never let the walk advance, so [a backup blocked eviction](bugs/backup_blocks_eviction.md).
- **Not shedding a queue whose delay falls** should have saved the statistics of a failover. The simulator refuses nothing there anyway, and after a pause the delay first rises, so it was dropped.
- **Reserved cores of a busy machine** run the engine at 80 to 90% at peak. An empty replica made its region refuse 4.0 million updates there before the first two changes, and 3.4 million after.

## Not built

- **Classifying a request on the client thread.** A retried request has only statistics, and the engine decodes it to refuse it. In a burst with retries, each replica refused
  5 million attempts a second, which by the cost of one is about a sixth of its engine.
- **No shedding for one slow replica of three.** `slowest_replica_backlog_grows` requires a bounded backlog. A replica that stays slow therefore still limits statistics.
  `experiments/shed-nothing-for-one-slow-replica.patch` applies to `b1758c47`.
- `seals_continue_under_an_overload_of_large_updates` is unchanged. Its longest wait is at the onset of the overload: about 2.0 s in one seed, against a limit of 2.5 s.
