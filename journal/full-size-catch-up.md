# The main number with datagrams, and the slower catch-up

## The question

[The last run](full-size-datagrams.md) lost the latencies of the new build with a 60,000-byte MTU, and that build converged later than 0.5.0. One machine does not reproduce this.

- What are the p99 of prizes and seals on 200 machines, alternately with 0.5.0?
- Which replicas converge late, and why? Does `limits.tcp_only` change it?
- Which functions and kernel paths use the cores of a learner, a forwarder and an origin?

The tail comes from the few slowest of 200 hosts, and the cost from 60 streams and trees of 40, so no smaller cluster answers this.

## Results

The method is that of the last run, with a 60,000-byte MTU and runs of 20 s. "New" is `6c130f90`. The columns are in the order of the runs. Times are ms, as p50 / p99. No update was refused, and no answer was wrong.

| | New | 0.5.0 | New | New, traced | New, `tcp_only` |
|---|---|---|---|---|---|
| Prize, beyond the one-way delay | 61 / 179 | 56 / 163 | 65 / 262 | 72 / 324 | 52 / 148 |
| Seal | 457 / 749 | 438 / 650 | 507 / 865 | 587 / 1,621 | 420 / 671 |
| Acknowledgement | 27 / 98 | 27 / 89 | 26 / 126 | 28 / 210 | 23 / 82 |
| Identical after the load, s | 5.3 | 3.0 | 8.3 | 12.5 | 2.6 |
| Cores of the median machine | | 1.45 | 1.40 | 1.48 | 1.42 |
| Cores stolen from the worst machine | | 0.56 | 0.77 | 0.71 | 0.33 |

The new build was no faster than 0.5.0. The order of the latencies is also that of the worst host's steal time, so one run does not show that TCP is better.

| Cores of the mean machine, from `perf` on 40 | |
|---|---|
| Engine: user; kernel | 0.44; 0.07 |
| Peer thread | 0.15 |
| Remote log; clients | 0.06; 0.04 |
| The virtual network's tunnel and kernel workers | About 0.5 |

- **Bytes are the cost of the network, not our packets.** A replica sends and receives about 2,500 packets a second each way. The 32,000 TCP segments are those of the tunnel, whose MTU is 1,400.
- **Forwarding was uneven.** Eleven sampled machines sent 0.2 to 109 MB/s, against a mean of 24, because the earlier of the two copies takes the last hop.
- **The late replicas were the slow ones.** The worst took twice as long as the median to load its checkpoint, lost 15% to its host, and kept forwarding 20 MB/s. It had 35% of the slowest prizes.

**A wrong guess.** That replica joined only 200,000 updates a second, so I suspected work that grows with the backlog. Profiles of two replicas with a long backlog, on another cluster, had no such function:
their joins dominated, as everywhere. They were simply too slow, which led to [the next entry](slow-learners.md).
