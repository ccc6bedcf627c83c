# Fewer bytes at full size

## The question

On 70 machines, number blocks, even forwarding and the other changes since `6c130f90` took a run of four minutes from a missed p99 to 116 ms. That cluster has no deep trees, and few slow hosts.

- What are the p99 of prizes and seals on 200 machines, alternately with 0.5.0, and in a run of over two minutes?
- What do 3 and 4 million updates a second do, and a cut of a region?
- Does the peak now fit with 1,500-byte packets, which overloaded both builds before?

Only 70 machines were available for the last question.

## Method

200 two-core virtual machines and 25 generators, with TLS, default settings, a 60,000-byte MTU, the peak's round trips and 0.1% loss. No machine was excluded, and the worst lost half of its CPU time to its host.
"New" is `9aad067d`. The builds alternated on the same machines, in runs of 20 s. Times are ms. No verified answer was wrong. The only long run had cuts.

## The peak

| p99 | 0.5.0 | New | Target |
|---|---|---|---|
| Prize, beyond the one-way delay | 105, 103, 110 | **83, 75, 85** | 50 |
| The same at the median replica | 79, 79, 90 | 69, 67, 72 | |
| Seal | 634, 480, 468 | **427, 449, 436** | 400 |
| Acknowledgement | 57, 50, 57 | 60, 51, 60 | 50 |
| Query | 693, 287, 854 | **66, 49, 61** | 60 |
| Cores of the median machine | 1.39, 1.36, 1.34 | 1.24, 1.21, 1.23 | 0.8 |
| Bytes for an update into each replica | 11.9 | 7.6 to 7.7 | |
| Identical after the load, s | 2.8, 4.3, 1.9 | 0.3, 0.3, 2.8 | |

These runs do not separate the changes. Each build used its own generator, so the queries also gain from the library that leaves a slow replica.

| New, one run each | Prize | Seal | Query | Refused |
|---|---|---|---|---|
| 3 million updates/s | 127 | 482 | 172 | None |
| 4 million | 422 | A miss | 2,191 | 11.6%, including 1,225 wins and results |

## With 1,500-byte packets

70 machines, one run of each build. Neither refused an update.

| | 0.5.0 | New |
|---|---|---|
| Prize, p50 / p99 | 108 / 1,495 | 49 / 183 |
| Seal, p99 | 3,645 | 590 |
| Acknowledgement, p99 | 256 | 75 |
| Query, p99 | 2,183 | 125 |
| Cores of the median machine | 1.47 | 1.50 |
| Its TCP segments a second | 74,000 | 47,000 |

## Where the time goes

A traced run followed a restart of all replicas, and was slower than the others: 103 ms for prizes and 487 for seals. The limits are [as counted before](full-size-0.5.0.md).

| | Limit, p50 / p99 | Half of the samples | 90% | 99% |
|---|---|---|---|---|
| Prize, beyond the one-way delay | 10 / 58 | 36 | 60 | 96 |
| Seal | 238 / 260 | 371 | 421 | 467 |

| Mean of a prize | Typical | Slowest 1% |
|---|---|---|
| At the origin, until its batch is cut | 4.6 | 20 |
| Commit | 8.7 | 28 |
| The ticks of the origin and the hub | 5.5 | 5.6 |
| From the origin to the relay | 5.0 | 11 |
| At the relay, which includes its sync | 3.8 | 4.1 |
| From the relay to the reader | 3.8 | 12 |
| The reader's remote log | 1.3 | 4.0 |
| The reader's queues and turn | 3.3 | 42 |

At the peak, the median machine computes for 1.2 of its 2 cores: 0.49 in the engine, 0.13 in the peer thread, 0.09 in other threads, and 0.5 outside the process, mostly for the virtual network.

**Why the last were last.** Five machines have 57% of the slowest prizes. Half of all are slow readers, and nearly all others origins that cut their batch late. The hop between regions has under 1%.

Replicas that are not relays still synced their remote logs about 130 times a second, although they should write every 50 ms. That was not traced.

## Cuts of one region

One run, with one cut of each length. The network took 3.5 and 1.6 s to restore its links, and one machine still lacked some at the end. Times count from the start of the heal.

| | 6 s | 90 s | Target |
|---|---|---|---|
| Normal after, s | 13 | 19 | 4; 6 |
| Acknowledgement in the worst second | 3,539 | 3,277 | 250 |
| Delta downloaded by half; 90%; the last of the 40, s | | 4.5; 4.9; 11.1 | |
| Delta installed, s | | 8.9; 10.4; 14.0 | |
| Replicas that stopped being routable within 49 s | | 42 | None |

The run refused 68,611 updates, of which 187 were wins and results. There was no relapse in the 50 s after the long cut.

**Heals are no faster than [those of 0.5.0](full-size-0.5.0.md),** which took 10 and 17 s on other machines, and refused nothing. The gain on one machine did not carry over.
After the long cut, the download takes 4.5 s, the installation 4.5 more, and what follows it 10. That last part, and the acknowledgements, are not traced.
