# Runs of 0.4.0 on many machines

## Questions

One machine with 32 cores carries the peak on three replicas, or 100,000 updates/s on 20. It leaves these questions open.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| Did the bounded probes, the pacing and the incremental checkpoints slow a region of 40 at peak, against 0.3.0? | 40 replicas at peak need 80 cores and 160 GiB. | One region of 40 and four of 3, with 5 spanning members and 9 generators: 152 cores |
| What are the latencies, the faults' effects and G2 at the full peak? Do rounds and prizes survive a dark region at that load? Do 1,000 replicas carry load? | The targets name 200 machines. | 200 replicas, 5 spanning members and 25 generators: 512 cores |
| Do 16 shards carry 20 million updates/s on 300 million keys, with one shard's latency? | Four shards already take 24 of the 32 cores. | 240 replicas and 15 generators: 600 cores |

The first runs before the last changes, so that its findings can still be fixed.

## Method

AMD EPYC virtual machines with 2 cores and 8 GiB a replica, the peak's delays and loss, TLS, and default settings. No machine was excluded or replaced.
Their network is a tunnel with a 60,000-byte MTU that uses the replica's cores. Each run had a warm-up of 10 s and these options:

```sh
latchdb bench run --round-trip-ms peak --home-region eu --send-interval-us 5000 --probe-rate 20 --answer-timeout-s 5
```

**Steal** is the time in which the hypervisor withheld a machine's cores. Latencies are p99 in milliseconds unless stated. No run had a wrong answer.

## One region of 40 and four of 3

The peak, for 40 s a run. `b1758c47` ran first and 0.3.0 second, so these are not alternating runs. The median machine lost 0.12 of its 2 cores to steal, and the worst 0.93.

| | `b1758c47`, run 1; run 2 | 0.3.0, run 1; run 2 |
|---|---|---|
| Refused, millions of 100 | 0; 12.1 | 0.5; 5.6 |
| Acknowledgement, of successes | 82; 121 | 67; 59 |
| Threshold excess | 114; 100 | 142; 67 |
| The same at the median replica | 69; 89 | 75; 61 |
| Sealed answer | 535; 494 | 471; 480 |
| Process CPU of the median replica, cores | 0.58; 0.55 | 0.68; 0.64 |

The region of 40 refused nothing. Two regions of three refused statistics, and no win or result. Each had one machine with 0.4 to 0.8 core of steal, and its two peers shed
for it, although one of them used only 0.57 core. I had expected the bounded probes to be the risk; the rule for a slow peer was.
That finding led to the larger tolerance for a peer's backlog and the wider [bulk window](bulk-window.md).

In both versions, a learner with 0.9 core of steal fell 5 s behind for 20 s of the first run. It caused every missed answer.

## Shards

`8a6e597a`, which lacks those two changes. A shard has three replicas in each of five regions. Fifteen generators had 8 cores each. The median machine lost 0.24 core to steal, and the worst 1.17.

| 60 s | Offered; acknowledged, million/s | Refused | Acknowledgement, of successes | Threshold excess | Sealed answer | Seconds of 70 with a slow answer or a refusal |
|---|---|---|---|---|---|---|
| One shard, 18.75 million keys, three runs | 1.25; 1.25 | 0; 0.2%; 0 | 110; 102; 116 | 128; 135; 136 | 619; 570; 644 | 5; 6; 7 |
| 16 shards, 300 million keys | 20; 19.0 | 5.0% | 175 | 217 | Over 1% took over 5 s | 70 |
| The same with `--leaderboard-rate 50000`, a tenth of its share | 19.55; 19.1 | 2.3% | 188 | 267 | Over 1% took over 5 s | 63 |

In the first run, the shard with the leaderboard had most of the refusals. That one key gets 500,000 updates/s, on top of the shard's 1.2 million. The second run was a diagnosis, and is an easier workload than the target's.
It shows that the hot key is not the only cause: among 80 regions of three, some always have a machine that is too slow. In the second run, 37 of the 80 refused something. **Wins and results were refused too:** 184,000 and 55,000 of 84 million. In each run, one shard had nearly all the missed answers, and the median replica of the others had an excess p99 of 79 to 500 ms.

**The generators limited the queries,** to 2.6 and 3.5 of 5 million a second. Each recomputes the whole schedule to choose its thresholds, and with 1 to 4 cores of steal that fell behind.
They submitted updates on time, with a delay p99 of 20 ms. Their lag also delayed the end of each run by two minutes, so `bench` measured no convergence there. The digests were equal. I made no third run, since it would have measured the same limits.

### A cut on 13 shards

One region was cut off for 440 s at 16.25 million updates/s on 30 million keys. That is 7.2 billion updates, or one hour of the peak. There were 5,000 queries a second and no feed consumers.
Each replica's status was polled about five times a second. The last update was acknowledged 0.3 to 0.8 s after the heal had reached every machine.

The last change in each shard came **4.1 to 8.6 s** after the heal, with a median of 4.4 s. The largest state deltas of a replica had 113 to 123 MB. All 15 digests of each shard were equal.
Three shards refused 26 million attempts in all. The generators were stopped before their verification, so this run checked digests, but no read-back.

## 200 machines

The path probe ran first. Then came three runs of 0.3.0, three of `251c4534`, and 45 minutes later two more of each, on the same machines. Each change of version costs a start and a preload, so single runs did not alternate.
In the first six, the median machine lost 0.09 to 0.12 core to steal, and the worst 0.8 to 1.1. CPU time was not collected in the others.

| The peak for 60 s; the probe for 20 s | Target | Probe | 0.3.0 | `251c4534` |
|---|---|---|---|---|
| Refused updates | 0 | 0; 0 | 0 in all | 0 in all |
| Threshold excess | 50 | 90; 64 | 105; 78; 80; 93; 93 | 100; 90; 103; 98; 130 |
| Its p50 | | 28; 28 | 36; 32; 32; 34; 33 | 31; 32; 33; 31; 33 |
| The same until the slowest replica has it | 200 | | 793; 209; 333; 388; 736 | 353; 382; 373; 719; over 5 s |
| Sealed answer | 400 | 569; 435 | 639; 500; 499; 582; 530 | 551; 606; 691; 752; 785 |
| In a home region | 100 | 302; 242 | 345; 228; 150; 164; 219 | 177; 198; 159; 166; 213 |
| Acknowledgement | 35 | 82; 66 | 82; 63; 64; 67; 74 | 80; 78; 82; 66; 68 |
| Query | 40 | 23; 27, without a session | 497; 219; 264; 482; 407 | 161; 118; 163; 236; 249 |
| Cores of the median machine, with its tunnel | 0.8 | | 1.11; 1.08; 1.07 | 1.00; 1.02; 1.03 |
| Cores of its process | | 0.60; 0.62 | 0.65; 0.62; 0.60 | 0.53; 0.53; 0.54 |

The probe misses the latency targets too, and its two runs differ by more than the medians of the two versions. **Still, the threshold excess is no better than that of 0.3.0, and sealed answers were slower in both blocks.**
That is probably a regression, and its cause is unknown. In the last run, 1,600 threshold answers took over 5 s, and 2,709 queries got `LAGGING` from a replica that was seconds behind.

During the first three runs, 73 replicas logged 294 engine turns with over 20 ms of CPU time, 14 of them over 50 ms. The longest had 86 ms, and lasted 111.
An update took 12 bytes into each replica, and a key 59 bytes after the preload.

### Cuts of 6 s

One run of each version cut off ap, sa and us-east in turn. Nothing was refused. Times count from the start of the heal, which takes about 1.5 s to reach every machine.

| | 0.3.0 | `251c4534` |
|---|---|---|
| Normal after, s | 6; 8; 5 | 9; 7; 6 |
| Acknowledgement in the worst second | 1,180; 590; 1,114 | 1,311; 1,376; 1,638 |

### A cut of 10 minutes

One run of `251c4534`, after 5 minutes of the peak. The heal began 1.1 s before the last update. None of 1.2 billion updates was refused, and the acknowledgement p99 was 60 ms.

The last change came **14.1 s** after the last update, and equal digests confirmed it after 18.8 s. That misses both the target of 8 s and the 10 s of G2. Release 0.3.0 took 17.9 s on other machines.
The state deltas of one replica had up to 463 MB. Each store had 2.4 GB in memory and 160 to 200 MB in cold files, under a limit of 4.2 GB.
The median process reached 97% of that limit during the run, and **the largest 116%**.

## A dark region on 200 machines

`251c4534`, with a two-core spanning member in each region, and `survives = "region"` for tallies and rounds. Each row is one run at the peak. During a fault, the four other regions carried all of it.
A further machine, which reached every region without delay, wrote wins and results in the dark region and read them elsewhere. The times come from its probes and from the seconds of `bench`.

| Fault | Refused | Lost | Seals resume after | The same without load | A session reads elsewhere after |
|---|---|---|---|---|---|
| us-east is frozen for 20 s | 0 | 0 of 148 | 2.3 s | 1.2 s | 0.06 s |
| us-west is frozen, and then killed | 0 | 0 of 152 | About 4.5 s | 1.3 s | 0.05 s |
| ap is cut off | 0 | Not measured | About 7 s from the start of the cut, which took about 2.5 s to reach every machine | 1.3 s | Not measured |

I scheduled the cut 20 s too late, so the probes had ended. Without load it lost 0 of 158, and a session read elsewhere after 0.05 s.

Without a fault, acknowledgements took 196 ms at p50 and **668** at p99, threshold answers 183 and **453**, and sealed answers 509 and **1,073**. The floors of an acknowledgement are 65 to 115 ms.
By region, its p99 was 257 to 296 ms in us-west, ap and eu, and 724 and 804 in us-east and sa. The spanning members of those two had lost 0.9 and 0.5 core to steal during a preload.
In the smaller cluster, the p99 were 335, 263 and 564 ms. One two-core machine carries every win and result of its region, so it is the limit. More cores for it were not tried.

**The preload overloaded the spanning members twice,** at 1.5 and at 0.7 million keys a second, and failed with unknown outcomes. It succeeded at 0.4 million.
I noticed the first failure only after the faults had run, which is why the column without load exists. That cost about 70 core-hours.

## 1,000 replicas

`251c4534`, five to a machine with a memory limit of 800 MB each, 300,000 keys and 50,000 updates/s. The send interval was 20 ms instead of 5, and there were 10 probes a second.
The replicas of a machine started 5 s apart. The preload converged in 29 s.

| Three runs | Target | Measured |
|---|---|---|
| Refused | 0 | 0; 0; 0 |
| Sealed answer | 1,000 | 1,026; 867; 1,049 |
| Threshold excess; acknowledgement | | 235, 155, 233; 174, 139, 179 |
| Lasting peer connections of a learner, in the first run | 64 | Median 68, 90th percentile 77, most 436 |

The median machine used 1.0 of its 2 cores. The five processes of a machine grew from 1.1 to 1.9 GB over the three runs, which I did not examine.
