# First runs of outages, overload and age on a machine without other jobs

Commit `55c59035`, on a virtual machine with 32 AMD EPYC cores, without TLS. **Each figure is from one run.**

## Overload

`benchmarks/measure_endurance.py statistics`: 10 million updates/s for 90 s, the excess being statistics. Three alternating pairs were started. An outer timeout of 150 s was too short, and ended both runs of the first two.

| | 0.3.0 | Now |
|---|---|---|
| Wins and results that were not acknowledged | 4,867,045 | 0 |
| Threshold p99; sealed p99 | miss; miss | 234; 284 ms |
| Seconds that were not normal | 90 | 9 |
| Updates/s: lowest, median, 90th percentile | 0; 5.99; 7.67 million | 0.52; 4.01; 5.82 million |
| Seconds under 80% of that percentile | 46 | 61 |
| Attempts refused for `log_full` | 259 million | 47,642 |

Prizes now come first. But the median throughput fell by a third, and is far from smooth. Most refusals are now `backlogged`: 408 million against 41.

## Age

`benchmarks/measure_endurance.py steady --age-hours 0.5 --steady-s 120 --time-scale 0.5`, with a limit of 8 GiB. 0.3.0 was not run.

| At peak | New store, 30 s | Aged store, 120 s |
|---|---|---|
| Not acknowledged | 0 | 0.46%, none of them wins or results |
| Threshold p99; sealed p99 | 10.4; 19.1 ms | 99.6; 169.7 ms |
| Seconds that were not normal | 0 | 1 |
| Disk writes | 33.6 MB/s | 53.2 MB/s |
| Resident memory, of the limit | 31% | 51% |

Age is not free yet. The aged store had 2,725 MiB in memory and only 152 MiB of cold files, so the run may have paid for evicting what the compressed aging had left. That is a guess.

## A dark region

`benchmarks/measure_dark_region.py --runs 1 --duration-s 30 --scenario steady --scenario outage`: 20 replicas and 100,000 updates/s, which gave a load average of 28 to 34.

| us-east is | Answers resume after | A session reads elsewhere after | Lost updates |
|---|---|---|---|
| Cut off | 1.16 s | 0.17 s | 0 of 98 |
| Frozen | 1.08 s | 0.08 s | 0 of 98 |
| Destroyed | 1.05 s | 0.17 s | 0 of 98 |

Without a fault, 300 probes had a p99 of 87 ms above the floor for acknowledgements, 47 ms above it for threshold answers, and 367 ms for sealed answers.
