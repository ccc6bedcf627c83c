# Costs that grew with a region

No preload finished with 1,000 replicas, or with one region of 200. Late probes made every learner probe its whole region. Each pair
then needed two TLS handshakes, which delayed more probes, until most learners opened streams.

## Traffic

These are the medians at a learner of a simulated region of 120, beside a region of 15, as messages / kB / distinct peers, sent and
received. Each column adds its changes to the previous one, and is one run. `scripted/scale.rs` asserts such bounds for 42 and 84 replicas.

| Phase | Before | Bounded probes and candidates | Relayed audits | Changed members only; slower requests at the start | Digests to probed peers |
|---|---|---|---|---|---|
| Start, 6 s | 4,968 / 365 / 134 | **3,690** / 301 / 134 | 3,704 / 302 / 134 | 3,440 / 217 / 123 | 3,440 / 217 / 123 |
| Idle, 12 s | 812 / 382 / 29 | 967 / 385 / 29 | 965 / 386 / 29 | 1,029 / **152** / 29 | 999 / 151 / **16** |
| Every origin paused for 0.6 s a second, 4 s | 3,694 / 325 / 121 | **1,006 / 190 / 50** | 954 / 183 / 49 | 1,018 / 135 / 48 | 1,030 / 140 / 51 |
| An origin is killed, 3 s | 1,050 / 150 / 76 | **370 / 116 / 17** | 372 / 117 / 17 | 400 / 51 / 17 | 373 / 55 / 17 |
| It restarts, 4 s | 1,025 / 207 / 121 | 904 / 198 / 121 | **495 / 175 / 19** | 511 / 81 / 18 | 488 / 89 / 19 |
| A failure group is cut off, 12 s | 3,726 / 406 / 60 | **1,485** / 345 / 63 | 1,492 / 357 / 62 | 1,611 / 173 / 62 | 1,588 / 197 / 63 |
| The other region is cut off, 12 s | 1,959 / 514 / 128 | 1,960 / 523 / 128 | 1,714 / 517 / **63** | 1,774 / 262 / 63 | 1,796 / 300 / 62 |

Detection kept its times: 0.32 s for a killed failure group, 5.2 against 5.3 s for one without power, and 6.9 s for a cut. A minority
found all members again 0.6 s after the heal, against 0.2 s, which is now the same as in a majority.

## CPU

`benchmarks/measure_scale.py --region-count 1`, with 200 processes on 12 cores of a busy machine, once each:

| Build | Start | Idle learner | Its lasting connections | Idle origin |
|---|---|---|---|---|
| Before: it had not settled a minute after its start | 29 s | 5.6% of a core | 328 | 7.4% |
| The first three columns of changes, and [P-256 keys](bugs/certificates_use_p384.md) | 11.5 s | 3.1% | 26 | 12.3% |
| No quadratic work in a timer run, no timers on idle connections, digests to probed peers | 11.5 s | 1.9% | 34 | 11.1% |
| Timers every 100 ms at an idle learner | 14 s | 1.0% | 30 | 11.1% |

Only the first build lacks link-time optimization. The list of peers that were unreachable together had 13,000 pairs at a starting
replica. It is now a list of periods for each peer.

At 5,000 updates/s those 12 cores are saturated. Lengthening a learner's timer and gossip intervals with the overload took the sealed p99 from
2.0 and 8.4 s to 1.2 s. No update was refused in any of the three runs.

## 1,000 replicas

Five regions of 200 at first did not start on one machine with 32 cores, which were busy throughout. Without the longer intervals under overload, `cluster start` had not
returned after 330 s. With them, it spawned all processes in 3 minutes, and gave up a minute later, when a learner still had no origin.
The machine then had 30 GB in use, and 231,000 TCP sockets.

One of 2,000 schedules of that build sealed after 10.4 s instead of 10, after a split in regions of 14 and 15. Its cause is unknown. None of 3,600 was slow before
the last change.

Three further bounds apply only to a region of over 64 members. Each gain is from one simulated region of 84, in `scripted/scale.rs`:

| Change | Measure | Without | With |
|---|---|---|---|
| A peer that has never answered is probed at the slow interval, and gets no repeated request | Messages to 27 members that have not started, in 4 s | 6,654 | 1,034 |
| A learner renews a reply that names an unreachable member every 2 s, not at every probe interval | Messages at an origin in the same run, with the previous change | 3,921 | 2,317 |
| A learner's probes slow down with an overload, except those of its own origin | Its messages in 3 s with round trips of 300 ms or more; idle: 235 to 273 | 449 | 113 |
| An additional origin needs 10 s of busy origins, not 1 s | Origins after 4 s with messages delayed by up to 30 ms | 18 | 12 |

Late members are found 40 ms after their start, as before. Each member is also rated once for all trees of a timer run, whose gain was not measured alone.

With these, `benchmarks/measure_scale.py` ran once at `4946240a`, on an idle machine with 32 cores:

| Phase | Result |
|---|---|
| Start | All 1,000 were ready after 142 s, of which spawning took about 120. Each used 3.75 s of CPU. There were 64 role changes, for 60 origins. |
| Idle | 17.5 cores. The median learner had 1.2% of a core, 14 MiB and 42 lasting connections; the worst had 3.0% and 460. The median origin had 10.2% and 430. |
| Preload at 1,000 updates/s | **Failed.** The cluster [collapsed](bugs/large_region_collapses_without_cpu.md). |

One region of 200 on 6 cores has about the same CPU for each replica. It ran once without and once with the delay of additional origins, without link-time optimization.
It started in 24 and 25 s, and had 48 and 18 role changes before any load. A preload at 2,000 updates/s timed out without the delay, and converged in 20 s with it.
A run at that rate then saturated the cores, brought the role changes to 254, and had not finished a minute after its start.

## Options and wrong guesses

- **Extending the leases of unprobed members** bounds the probes too, but delays the detection of a minority. A learner instead probes just before a lease ends.
- **Taking the origin's verdict in place of an audit** would change a safety rule. Relaying the reports keeps it: each report still follows the start of the audit.
- Every learner of a cut-off failure group became a holder. I guessed that they opened streams, and required a recent answer from another group, which gained nothing. They log a minority's copies.
- I blamed an origin's CPU on the timers of its 400 connections. Removing those gained a tenth at most. Over half of its time is in the kernel, mostly wake-ups.
- A limit on concurrent handshakes was not built, since it would delay the connections of a heal. The start needs none: it had no handshake timeout with
  a prototype that allowed 15 s, and finished with the usual 3 s. That made me drop the subject, but the collapse under load consists of handshakes.
- The bounds on probes alone left a region of 200 on 6 cores with 48 role changes before any load. The log of another run showed seven additional origins
  during a preload of 2,000 updates/s, and as many resignations 10 s later. Each new origin connects to every member.
- An origin's idle cost is unchanged. It answers about 47 learners five times a second, and acknowledges 200 connections twice a second.
  Aligning those acknowledgements would save wake-ups, but send them in bursts on the thread that passes frames on. It was not built.

## What still grows

- A replica contacts its whole region when it starts, after it was in a minority, and until it has truncated what it logged as a holder.
- A hub or a relay has three connections for each column.
- A relayed audit is one message, but has a report of each member. A status lists each member, and a timer run scans the region.
