# A window on bulk updates

**Problem.** Under [overload](outage-and-overload-runs.md), throughput oscillated, and most refusals were `backlogged`. The [throttle](overload.md) of an origin counted its
unapplied batches. Since [urgent sections go first](urgent-first.md), those are applied at once, while the bulk sections of other origins wait. So the queue was behind the commit
point again, and [three thresholds](shedding.md) switched all statistics on and off to drain it.

**Decision.** An origin appends at most 128 KiB of bulk sections ahead of the oldest one that it has queued. The excess waits in the update queue, whose timeout sheds it.
The short drain periods, and their start by a saturated queue, are deleted.

## Each change

The simulator's `overload_by_statistics_refuses_no_result_and_keeps_its_throughput` has four seeds, 2,400 results, and a capacity of about 3,400 updates a second.

| Build | Results refused | Worst second |
|---|---|---|
| The window | 0 | 2,279 |
| And a short queue is joined in one turn every 200 ms, so that checkpoints can start. Rejected. | 218 to 397 | 2,391 |
| Instead, a due checkpoint suspends deferral. Rejected. | 0 to 366 | 2,529 |
| And an own bulk section does not use the turn's budget for urgent sections | 0 | 2,690 |

The suspension lasted while the replica was behind, which it then stayed. A due checkpoint now only drains the queue once.
An own section of over 256 KiB still ends its turn. Without that, a seal in `seals_continue_under_an_overload_of_large_updates` waited over 2.5 s, and with it about 2 s.
Small batches for 1 s after a full window changed nothing, and were removed. The refusal of a request's statistics now decodes it once instead of twice. That gain is not measured.

## Real processes

`measure_endurance.py statistics --time-scale 0.6`, one run each, on 12 reserved cores of a busy machine. The generator was short of CPU, with a delay p99 of 907 and 159 ms.
The second build has [the pacing](background-pacing.md) too, **and the patch below, which the product lacks.**

| | Before | After |
|---|---|---|
| Million updates/s: lowest, median, 90th percentile | 0.22; 2.94; 5.09 | 2.98; 4.56; 5.64 |
| Seconds of 54 under 80% of that percentile | 46 | 25 |
| Seconds that were not normal | 33 | 11 |
| Wins and results refused | 0 | 0 |

With the window, a burst of 14 million updates/s for 15 s had a median of 2.6 million, and 2 seconds under the peak, on a contended host. Its backlog took 99 s, and 1.9 billion attempts were refused.

## Against 0.3.0

`measure_endurance.py statistics --time-scale 0.5` offered 10 million updates/s for 45 s, on an idle machine with 32 cores. Release 0.3.0 and `7cc1a4fc`, which
lacks the patch, ran alternately with one generator.

| Three runs each | 0.3.0 | `7cc1a4fc` |
|---|---|---|
| Median, million updates/s | 5.54; 5.49; 5.60 | 4.17; 5.73; 5.20 |
| Lowest second | 0; 0; 0 | 1.82; 4.06; 2.73 |
| Seconds under 80% of the 90th percentile | 23; 26; 22 | 31; 15; 16 |
| Seconds that were not normal | 45; 45; 45 | 1; 0; 2 |
| Wins and results refused, millions | 2.47; 2.13; 2.34 | 0; 0; 0 |
| Threshold p99, ms | missed | 157; 120; 161 |
| `backlogged` refusals, millions | 41; 73; 61 | 89; 7; 40 |

The more `backlogged` refusals a run of the new build had, the lower was its median. The rule for a slow peer is therefore the next suspect.

## Still open

- A store aged for 12 minutes at 8 GiB acknowledged everything only after 1.6 million refused attempts. Its threshold p99 was 96 ms against 14 ms when new, and it wrote 47 MB/s.
  At 4 GiB and 18 minutes, an earlier build refused 2.5%. Each is one run on a busy machine, with the patch below.
- Aging with `--retry` left 59 to 69 wins and results unacknowledged in each of three runs. [The generator had miscounted](bugs/bench_counts_late_results_as_refused.md).
- One slow replica of three still limits statistics. `experiments/shed-nothing-for-one-slow-replica.patch` ends that. With it, the peers of a throttled replica refused nothing, and
  that replica took 110 MiB more memory. But its simulator test, in which the replica stays slow, fails once it requires readiness and equal digests 10 s after the load.
- Shedding because most of the region is backlogged changed nothing in the scenario above. The patch deletes that rule too.
