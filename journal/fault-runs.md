# Recorded fault runs

## Problem

Random faults had missed every wrong answer of release 0.1.0, because the recorder uses dots correctly and runs few operator
commands. `tests/soak` adds stock clients that misuse dots, and sequences of commands.
[Verification](../docs/verification.md#runs) has the method and the current results.

## What found what

| Method | Result |
|---|---|
| Reading the code, and scripting the suspect sequence | Three defects. After `--no-backfill` and then `schema move`, no replica could restart and no backup could be read: the replay of the move depended on an activation that is deferred at every start. A key of 1 KiB stalled a move to a longer name. A backup counted as complete during `logs_lost`. |
| 34 scenario runs on six builds | No wrong answer. Three false reports of G2, described below. |
| `disk-small` on release 0.1.0 | 9,120 violations, all from the redis-py check |
| 75 moves in three chains, with a kill, a wipe or a cut during each | No lost update, and no paid event delivered again. A moved key can read as pending in its destination until the replica has the whole copy. |
| Data directories of 0.1.0, with hedged increments in logs, four groups and two removed replicas | The same values, events and event IDs at all eight replicas |

## Wrong guesses

- **Three runs of `98925af` reported a miss of G2.** The load generator was up to 23 s behind its schedule, at a load average of 160,
  and went on writing after the recorder's last update. The digests agreed several times meanwhile, each time on a new value.
  The recorder now [goes on until the generator has finished](bugs/fault_runs_time_no_heal.md).
- **Thresholds seemed to stay unanswered until the load ended,** 38,999 of 57,570 in one run. The generator's observer slept for a timer
  tick before each overdue query. A run without that sleep showed no such backlog, but its build had other changes too.

## Runs of release 0.1.0 on 21 machines

Runs 1 to 7 are of commit `312ff1c`, one after another on one cluster of 27 replicas with the default settings and a million
preloaded keys. Run 8 is of `6d685d0`, on new machines with the same setup. The faults and seeds were chosen in advance, and every run is listed.

| | |
|---|---|
| Machines | 21 two-core virtual machines. `eu` has 15 replicas on 9 of them, so it uses the broadcast of large regions. Four other regions have 3 replicas on 3 machines. Their speeds vary by up to a factor of 2. |
| Network | TLS, a 1,500-byte MTU, and between regions round trips of 65 to 260 ms and 0.1% loss |
| History | One more machine per region runs `latchdb check record` with 8 to 24 sessions. Each reaches every replica, so sessions carry their tokens across partitions. |
| Load | Except in runs 3 and 5, `latchdb bench run --keys 1000000 --rate 100000 --distribution uniform`, which verifies its own answers |
| Power loss | Drops the writes that were not synced |
| Small limits | A second cluster on the same machines, without preloaded keys: a checkpoint every 500 ms, 64 KiB log segments, and 16 KiB for the cache and the state delta threshold |

| Run | Seed | Faults, in order | Events | Violations | Equal digests after the last update | After the heal |
|---|---|---|---|---|---|---|
| 1 | 93001 | Kills and pauses of one replica and of a failure group of five. Then, overlapping: two wipes; clock jumps of an hour in both directions; two full disks; bit flips at three replicas; two rollbacks; a restart on a full disk; a start with a clock two days slow. | 6,007,768 | 0 | 0.9 s | |
| 2 | 93002 | A one-way partition of a machine; `eu` split into 8 and 7 replicas; power loss of all; `eu` cut off for 23 s, with power loss of one machine | 2,003,164 | 0 | 3.4 s | 3.6 s |
| 3 | 93003 | At 1% more loss and 5% reordering, within regions too: a one-way partition of `ap`; all regions cut off for 34 s, with power loss of all | 1,351,753 | 0 | 1.0 s | 7.7 s |
| 3, small limits | 93003 | The same faults at the same time | 1,355,085 | 0 | 1.1 s | 3.6 s |
| 4 | 93005 | In two regions of three, a replica restarts while another has a full disk; three restarts after bit flips; isolation of a failure group | 2,519,659 | 0 | 1.0 s | 6.1 s |
| 5 | 93013 | As in run 3 | 1,347,433 | 0 | 8.3 s | 11.6 s |
| 5, small limits | 93013 | The same faults at the same time | 1,360,347 | 0 | 1.8 s | 4.3 s |
| 6 | 93023 | As in run 3, under load | 1,325,326 | 0 | 4.9 s | 12.1 s |
| 7 | 93004 | A graceful restart of each replica in turn; a backup; two replicas of `eu` removed and one declared destroyed, which leaves 12; three added | 4,224,179 | 0 | 1.1 s | |
| 8 | 94001 | Six kills of a failure group of `eu`, 15 s apart, each with a restart after 4 s; `sa` cut off for 6 s | 7,099,763 | 0 | 0.8 s | 9.1 s |

The last two columns come from polling every replica's digest several times a second. G2 applies to the first, which
counts from the last update that a session sent. Sessions went on for up to 7 s after the last heal, and for 8.3 s in run 8.
The earlier faults ended under load, where digests never agree.

The load generator reported no wrong answer, and in runs 1, 4, 7 and 8 no failed update. In run 2, 1.7% of its updates were
refused with `OVERLOADED` after the power loss of all. In run 6, 5,312 of 4 million were refused, and 110 stayed unknown.
Through the 27 restarts and the loss of three members in run 7, the slowest acknowledgement took 0.3 s.

The backup held all 11,270 probe keys that were sealed before it began. It was restored to six local processes in two
regions, and each exported the same 1,371,747 rows as the file, ignoring `state`. A history of that cluster, with one kill,
has 139,607 events and 0 violations (seed 93102).

TLS makes the recorder use `BATCH` only. Sessions of plain commands therefore ran on 28 local processes in two regions,
with a kill, a paused failure group, a split region and a one-way partition: 1,180,309 events, 0 violations, seed 93101.

### Seal stalls

Every replica sealed one `slots(1)` key after another, which normally took 0.3 s. The table gives the slowest seal at a
replica that the fault did not hit.

| Fault | Run | Slowest seal |
|---|---|---|
| A replica is killed | 1 | 0.8 s |
| A replica is paused | 1 | 1.0 s |
| A machine can send but not receive | 2 | 1.4 s |
| A failure group of five is killed | 1 | **3.2 s** |
| The same, six times, with the fix of `6d685d0` | 8 | 2.3 s |
| A failure group of five is paused | 1 | 2.4 s |
| A failure group of five is cut off | 4 | 1.3 s |
| Overlapping disk and clock faults, including a restart while another replica of three has a full disk | 1 | 2.6 s |
| In a region of three, a replica restarts while another has restarted on a full disk, which stays full for 11 s more | 4 | 1.2 s |
| Graceful restarts | 7 | 1.5 s |
| A replica is killed and declared destroyed, after two were removed | 7 | 1.3 s |

The kills of run 8, in order:

| Failure group | `eu-c` | `eu-a` | `eu-b` | `eu-c` | `eu-a` | `eu-b` |
|---|---|---|---|---|---|---|
| Slowest seal between the kill and the restart | 2.2 s | 1.7 s | 2.3 s | 0.7 s | 2.0 s | 1.8 s |
| Slowest seal begun after the restart | 1.3 s | 1.0 s | 1.0 s | 0.8 s | 0.5 s | 1.1 s |
| From the restart until all five have completed a seal | 4.3 s | 3.3 s | 2.5 s | 3.1 s | 2.9 s | 2.9 s |

Seals wait in a partition. They resumed 4.1 s after the split of `eu` healed, 5.0 s after the heal of run 8, and 7 to 12 s
after the heals of runs 3, 5 and 6.

### Findings

| Finding | Evidence |
|---|---|
| Seals took more than 3 s once after a failure group was killed, and not after the fix. | In run 1, three seals took 3.03 to 3.16 s: the slowest in `us-west`, the others in `eu`. `6d685d0` fixes the likely cause, a fetch that waited for a failed replica in another region. In run 8, no seal took more than 2.3 s in six kills. That does not confirm the cause: the delay varies from 0.7 to 2.3 s between kills, and one kill at `2b0c58c` took 2.0 s without the fix. The other faults were not repeated at `6d685d0`. |
| When a failure group restarts, other replicas of its region can briefly refuse updates to sealable keys. | In run 8, 1 to 2 s after four of the six restarts, ten probes in all at surviving replicas got `REFUSED` with "this replica is behind". The seal times above exclude refused probes. |
| **G2 has little margin after a power loss of all replicas during a partition.** | Runs 5 and 6 needed about 12 s from the heal. They meet G2 because it counts from the last update, and would probably miss it if updates had stopped at the heal. Their restarted sources sent the whole store. A source now sends only the changed keys, and the runs have not been repeated. |
| A graceful restart can delay seals by about as much as a crash. | Seals took 1.3 and 1.5 s during two of the 27 restarts. At the slower one, a replica that was not restarting logged an engine turn of 570 ms. The cause was not established. |

## Seasons

The first `season` runs failed through three wrong expectations of their check: that feed cursors are equal at all replicas, that the
undisputed slot of a round without a ruling can be read, and that one page has every event that has fired.

## The runs of release 0.2.0

These runs are of `e12c5ec`, two at a time on one busy 32-core machine. Settings are the defaults, except for *small limits*: a
checkpoint every 500 ms, 64 KiB log segments, and 16 KiB for the cache and the state delta threshold. The `season` runs are of
`8e27220`, with `eviction_threshold_bytes = 0`.

| Scenario | Regions × replicas | Events | `OK` replies to redis-py | Verified answers of the load | Violations |
|---|---|---|---|---|---|
| `process-small` | 3 × 3 | 967,653 | 11,429 | 247,734 | 0 |
| `process-large` | 2 × 13 | 2,299,364 | 12,192 | 317,625 | 0 |
| `network-small` | 2 × 5, small limits | 875,350 | 9,215 | 250,678 | 0 |
| `network-large` | 2 × 13 | 1,635,208 | 6,383 | 310,970 | 0 |
| `network-deltas` | 2 × 13, small limits | 1,873,776 | 8,573 | 316,346 | 0 |
| `disk-small` | 2 × 3 | 866,337 | 23,075 | 235,385 | 0 |
| `disk-large` | 1 × 15, small limits | 1,805,439 | 36,138 | 273,180 | 0 |
| `operator-small` | 2 × 5 | 962,157 | 2,605 | 243,910 | 0 |
| `operator-large` | 2 × 14 | 2,483,407 | 4,550 | 320,031 | 0 |
| `season-process` | 2 × 9 | 1,543,928 | 6,039 | 282,820 | 0 |
| `season-network` | 2 × 9, small limits | 1,291,732 | 4,683 | 283,566 | 0 |
| `season-disk` | 1 × 13, small limits | 1,143,417 | 9,677 | 260,093 | 0 |

Four fifths of the events are the final reads at every replica. Digests were equal within 0.2 s of the last update, but the faults
had ended 6 to 34 s before it, so that is no measure of a heal. On release 0.1.0, the redis-py check fails as it should: it finds the
dropped increment of a reused dot, and the one that `MULTI` applied.

### Convergence on nine machines

Nine one-core virtual machines formed three regions, with TLS, the default settings, round trips of 85 to 205 ms and 0.1%
loss. With a million keys and 100,000 updates a second, one region was cut off, and the updates stopped within 1 s of the heal. Each point is one
run of the older commit `312ff1c`, with no wrong answer. [Performance](../docs/performance.md#convergence) has the times for 30 million keys.

![Time to equal digests against the length of the partition](../docs/data/convergence-9.svg)

| Partition | 10 s | 30 s | 90 s | 240 s |
|---|---|---|---|---|
| Equal digests after the heal | 4.6 s | 5.7 s | 4.8 s | 4.7 s |
