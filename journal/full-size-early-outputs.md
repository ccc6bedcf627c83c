# Early outputs, heals and bursts at full size

## The question

On 70 machines, early outputs shortened prizes, and smaller repair windows kept acknowledgements fast during a heal. Those regions have 14 replicas, so a delta reaches a third as many, and fewer hosts are slow.

- What are the p99 of prizes and seals on 200 machines, alternately with 0.5.0?
- Do heals, 3 million updates a second and a burst of 6 million refuse anything that they should not?
- Is `survives = "region"` slower than in 0.5.0, as one run on 70 machines suggests?

## Method

200 two-core virtual machines, 25 generators and 5 spanning members, with TLS, default settings, a 60,000-byte MTU, the peak's round trips and 0.1% loss. "New" is `3296c13f`, with its stage trace on. No verified answer was wrong.

**These hosts were much busier than [the last ones](full-size-fewer-bytes.md).** A tenth of the machines lost 0.73 to 0.84 of their two cores or more, and the worst 1.15. Release 0.5.0 took 266 ms for prizes here, and 105 there. So only the two columns of one table are comparable. No machine was excluded.

## The peak

Runs of 20 s alternated, and refused nothing. Times are ms.

| | 0.5.0 | New | Target |
|---|---|---|---|
| Prize beyond the one-way delay, p50 | 62, 58, 60 | 51, 49, 49 | |
| Its p99 | 266, 253, 282 | 211, 304, **2,224** | 50 |
| Its p99 at the median replica | 160, 164, 158 | 142, 118, 162 | |
| Prizes missed, of 80,000 | 107, 44, 0 | 43, 32, 375 | |
| Seal, p50 | 471, 472, 504 | 412, 405, 437 | |
| Its p99 | 812, 756, 865 | 694, 857, **3,135** | 400 |
| Acknowledgement, p99 | 122, 120, 123 | 99, 101, 115 | 50 |
| Query, p99 | 2,374, 2,406, 2,251 | 246, 266, 2,560 | 60 |
| Cores of the median machine | 1.26, 1.26, 1.28 | 1.17, 1.24, 1.23 | 0.8 |
| Identical after the load, s | 18.4, 12.5, 8.1 | 10.5, 16.8, 17.5 | |

The typical answer is faster, but **the p99 is worse than that of 0.5.0 in two runs of three.** A few replicas cannot join the peak at all, and they set it. Whether the new build serves such a replica worse, or the hosts varied, is not known.

## Where the time goes

The first run of the new build. The limits are [as counted before](full-size-0.5.0.md).

| | Limit, p50 / p99 | Half of the samples | 90% | 99% |
|---|---|---|---|---|
| Prize, beyond the one-way delay | 10 / 58 | 42 | 76 | 176 |

| Mean of a prize | Typical | At p99 | Slowest 1% |
|---|---|---|---|
| At the origin, until its batch is cut | 3.2 | 4.1 | 3.3 |
| The hub's tick | 8.5 | 10 | 8.2 |
| At the relay, which includes its sync | 4.7 | 6.6 | 5.8 |
| From the relay to the reader | 7.0 | 41 | 63 |
| The reader's queues and turn | 3.1 | 105 | 1,337 |
| Everything else | 16 | 34 | 30 |

The median machine computes for 1.17 cores, of which the engine has 0.52 and the whole process 0.73.

**Why the last were last.** Readers have 96% of the slowest prizes, and origins none; they had half before. Five machines have 71%, and each lost 44 to 54% of its CPU time to its host.
The worst, with 45%, was a hub: its engine ran for 36% of the time and waited for a core for 52%, whereas the median engine runs for 52%. The others include three relays. So the rule for stalling members did not take these roles away.

## Cuts of one region

One run, with cuts of 6 and 90 s, and 22 s between them. The network took 3.3 and 2.6 s to restore its links.

| | 6 s | 90 s | Target |
|---|---|---|---|
| Acknowledgement in the worst second | Over 3,000, with refusals | 721 | 250 |
| Normal after | Not before the next cut | Not within the remaining 35 s | 4; 6 s |

The run refused 79,791 statistics, and no win or result. 54 replicas became fully routable only 28 s or more after the long cut, and the last after 100 s, which was a minute after the load had ended.
That exceeded the generators' 40 s for convergence, so no digests were compared. All 200 then had the same number of keys. A machine without spare CPU time cannot catch up, and 0.5.0 was not cut on these hosts.

## A burst

6 million updates a second for 25 s, the excess being statistics, in one run soon after the cuts. **The limit on statistics did not protect the answers.**

- It accepted 2.3 to 4.0 million a second after the first. 722 wins and results were refused, and 778 had an unknown outcome.
- Prizes took 2 to 5 s at p99 in most seconds, and then were missed. A third of the seals were missed.
- In the 8 s after the burst, only 1.25 million a second were accepted, which is below the peak. The replicas were not identical 10 s after the load.

No build without the limit ran this burst, so the limit's own effect is unknown. 3 and 4 million a second were not run.

## `survives = "region"`

One run each at the peak, on 6 million keys, with two-core spanning members.

| p50 / p99 | 0.5.0 | New | New, with `tcp_only` |
|---|---|---|---|
| A preload of 400,000 updates a second | Finished | **Failed twice** | Finished |
| Acknowledgement | 246 / 576 | | 218 / 502 |
| Prize, beyond the one-way delay | 166 / 464 | | 129 / 354 |
| Seal | 528 / 780 | | 479 / 723 |

**This is a regression, and QUIC causes it.** In the second failure, the spanning members began to close their streams at once, did so every few seconds, and refused with `update_queue` after 6 s.
The same executable with `tcp_only` is faster than 0.5.0. That run lasted 15 s, and its replicas were not identical within the 5 s that it allowed; 0.5.0 needed 7.5 s.

The mechanism is not traced. [On 70 machines](spanning-packets.md), a member's peer thread took half as much CPU time again as under 0.5.0, and one lost datagrams to a full receive buffer.
The smallest fix to try is TCP between spanning members where the kernel has BBR, as the repair lane already prefers it. `tcp_only` also changed every other link, so that needs its own run.
