# The baseline

Commit `78f96dc`, tagged `baseline`, is the first in which the demo and the benchmark both ran. It fans out all-to-all,
sends every batch to both mirrors, and uses the first version of the key table.

| Cluster | Offered | Acknowledged | Acknowledgement p50 / p99 | Threshold answer |
|---|---|---|---|---|
| 3 replicas on one machine, median of three | 2 million/s | All | 8.9 / 29 ms | p99 34 ms |
| 15 machines in 5 regions | 2 million/s | 1.67 million/s | 57 ms / refused | p50 264 ms; 10% not within 10 s |
| 200 machines in 5 regions | 1 million/s | 0.86 million/s | 103 ms / refused | p50 506 ms; 21% not within 5 s |

All runs had 30 million keys, two cores a replica, and no wrong answer. Traffic was 11.8 to 12.7 bytes an update, and
memory 100 bytes a key. `docs/performance.md` has the current figures beside these.
