# The cost of the fixes after 0.3.0

Batch checksums, session tokens in updates, the queue of minority copies and the sizing of query responses all add work to the hot path.
To see their sum, `a40f5f1` and `a359362` ran alternately on an idle machine with 32 AMD EPYC cores. Each run used `benchmarks/measure_region.py`
with three replicas of two cores, 6 million keys, and 5 s for each rate. The changes were not timed one by one.

| Measure | 0.3.0 | With the fixes |
|---|---|---|
| Acknowledgement p99 at 2 million updates/s, in ms | 8.6, 8.9, 8.6 | 7.7, 8.6, 8.2 |
| Threshold p99, in ms | 9.1, 9.3, 9.5 | 8.2, 8.9, 8.5 |
| Sealed p99, in ms | 16.8, 17.1, 16.1 | 15.4, 16.4, 16.0 |
| Millions acknowledged each second, of 6 offered | 4.8, 4.3, 4.7 | 5.1, 5.0, 4.5 |
| Acknowledgement p99 in that overload, in ms | 140, 150, 138 | 138, 180, 317 |

The peak shows no cost. The tail under overload was worse in two of three runs, and its cause was not examined.
