# Runs on many machines before 0.4.0

[Performance](../docs/performance.md) has the current figures.

200 two-core replicas in 5 regions carry 2 million updates/s and 500,000 queries/s on 30 million keys. They refuse no update through
the faults below. The p99 latency targets are missed by about 20 to 50%, and answers need up to 10 s to recover from a short cut.
[One region](single-region-runs.md) has the figures for three replicas, and the comparison with Valkey.

## Method

The figures are from one set of virtual machines, of which none was excluded: AMD EPYC, 2 cores and 8 GiB a replica, and 25 load generators
of 4 cores. The median machine lost 3% of its time to the hypervisor, and the worst up to 38%. Their network is a tunnel with a
60,000-byte MTU that uses the replica's own cores. Round trips between regions are 65 to 260 ms, with 0.1% loss each way. TLS is on. Unless
stated, settings are the defaults, and the commit is `bbda704`. No run had a wrong answer.

```sh
latchdb bench preload --cluster cluster.json --keys 30000000 --rate 1500000 $GENERATOR_OPTIONS
latchdb bench run --cluster cluster.json --keys 30000000 --rate 2000000 --warmup-s 10 --duration-s 60 --round-trip-ms peak \
    --home-region eu --send-interval-us 5000 --probe-rate 20 --answer-timeout-s 5 --output $INDEX.json $GENERATOR_OPTIONS
latchdb bench report --timeline *.json
```

[Benchmarking](../docs/benchmarking.md) explains the options. Load is open-loop, and every latency counts from the scheduled
time, so it includes up to 5 ms of waiting for the generator's next request. **Excess** is the time until a threshold
answer is readable at a replica, minus that update's one-way delay to it. A second is **normal** if its excess p99 is
under 250 ms, and its sealed p99 under 1 s.

## Peak load

Each cell has the median of three runs, and the worst. They alternated with runs of 20 s of the [path probe](../experiments/path-probe), which has
the same hops and syncs, but no TLS or store. It shows the floor of these machines.

| Measure | Target | latchdb | Probe |
|---|---|---|---|
| Threshold answer, excess p99 | 50 ms | 73 (74) | 59 (63) |
| The same, p99.9 | 250 ms | 196 (214) | 217 (272) |
| Sealed answer, p99 | 410 ms | 487 (525) | 459 (580) |
| The same in a home region | 100 ms | 137 (157) | 90 (92) |
| Acknowledgement, p99 | 35 ms | 53 (55) | 41 (41) |
| Threshold query, p99 | | 79 (106), after its session's last write | 15 (20), without a session |
| CPU of the median machine | 0.8 of 2 cores | 1.08 (1.13) | 0.84 (0.85) |
| Bytes into each replica for an update | 16 | 10.0 (10.3) | |
| Bytes a key | 68 | 59 after the preload | |

The engine thread takes 0.38 core, most of it for joins, which wait for address translation. Origins are the busiest machines, mostly with packets.

## Faults at peak

A cut or a heal takes 1.4 to 2.7 s to reach every machine. Times count from the end of that.

| Fault | Runs | Refused | Target | Measured |
|---|---|---|---|---|
| A region is cut off for 6 s | 3 | None | Normal after 3 s | **After 4, 9 and 10 s.** The worst second's acknowledgement p99 was 0.25, 3.0 and 0.56 s. |
| A failure group of 14 loses power, and returns after 8 s | 1 | None | Normal after 3 s; acknowledgement p99 250 ms | Met, except for one second of the return, with an excess p99 of 278 ms. The 14 served 13 to 36 s after their start. |
| An origin, and then a learner, loses half its CPU for 15 s | 1 | None | Normal after 3 s | One second, 8 s in, had an excess p99 of 442 ms. The machines' own answers were not examined. |

## Convergence

One of five regions was cut off at peak, and updates stopped as it healed. Each row is one run.

| Cut | Target | Last change at any replica | Confirmed by equal digests |
|---|---|---|---|
| 1 minute, with 15 other replicas down | 5 s | **6.3 s** | 8.4 s |
| 5 minutes, at `a03917e`, with a memory limit of 2,450 MiB, so that eviction ran | 8 s | **9.4 s** | 16.6 s |

Times count from the last update, which was 1.2 s or less after the start of the heal. A digest scans every key, so `latchdb check`, which sees only digests,
reports the second row as a violation of G2. That region received 277 MB. The time grows with the changed
keys, so **expect G2 to be missed after longer cuts**. Release 0.3.0 took 17.9 s there after 10 minutes, and later changes have not run on those machines.

`benchmarks/measure_repair.py` ran once for each cell below, with regions of three two-core replicas on one machine, 30 million keys and 2 million updates a second.
The [journal](parallel-repair.md) has the commands and the refusals.

| Recovery | 0.3.0 | Now |
|---|---|---|
| The last change after a cut of 10 minutes, with a memory limit of 4 GiB | 8.7 s | 5.7 s |
| The same tallies and rounds in 150 s, which overloads the sources, with a limit of 3 GiB | Not measured | **10.6 s** |
| An empty replica serves, after a transfer of 1.07 GB | 20.3 s | 10.4 s |

## Cold data

`benchmarks/measure_cold_data.py` ran once with three replicas and the generator on one machine of 8 cores: a limit of 4 GiB, 30 million open keys, and
16 GiB of rounds, which compressed to 2 GB.

| Measure | Result |
|---|---|
| Store, while the rounds were written and afterwards | At most 3.4 GiB, and flat. The process took up to 5.6 GiB. |
| Read of a cold key, p50 / p99 | 1.2 / 4.1 ms |
| Write amplification | 3.5, and 4.4 after the run below |
| Restart | 16 s |
| Repair of an empty replica | **282 s** |
| 2 million updates/s for 300 s | **Only 1.04 million/s were acknowledged**, and answers took seconds. The generator, on two cores, was itself 1.5 s late, so the cause is not isolated. |

## Connectors

`benchmarks/measure_connect.py source` drains a queue whose messages each give a win and a result. The connector had two cores of an idle 32-core AMD EPYC virtual machine, without TLS.

| Queue | Messages/s |
|---|---|
| librdkafka's mock broker, 500,000 messages, three runs | 375,000 to 406,000 |
| NATS 2.9, 400,000 messages, two runs | 122,000 to 133,000, because each message needs its own acknowledgement |

## Not measured

This design has not run on machines for longer than 6 minutes, above the peak rate, with 1,000 replicas, with a 1,500-byte MTU, or with other
key names and distributions. Neither an empty replica nor a restart of all has been timed on this commit.
[The journal](peak-runs.md) has such runs of the previous design.
