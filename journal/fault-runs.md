# Recorded fault runs

## Problem

Random faults had missed every wrong answer of release 0.1.0, because the recorder uses dots correctly and runs few operator
commands. `tests/soak` adds stock clients that misuse dots, and sequences of commands.
[The latest runs](#the-runs-of-035581b) have the method.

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
run of the older commit `312ff1c`, with no wrong answer. [Other runs](runs-before-0.4.0.md#convergence) have the times for 30 million keys.

![Time to equal digests against the length of the partition](data/convergence-9.svg)

| Partition | 10 s | 30 s | 90 s | 240 s |
|---|---|---|---|---|
| Equal digests after the heal | 4.6 s | 5.7 s | 4.8 s | 4.7 s |

## The runs of `035581b`

After `cargo build --release` and `scripts/setup-python`, this runs every scenario, in about a minute each:

```sh
.venv/bin/python tests/soak/run.py --seed 3 --output-directory target/fault-runs
```

Regions are 60 ms apart, with 0.1% loss. These clients run for about 45 s while the faults occur:

| Client | Sends | Checked by |
|---|---|---|
| `latchdb check record` | 48 sessions that contend on keys of every type, and move between replicas | `latchdb check`, against G1 to G6 and the feeds |
| redis-py 8.2 with its default retries | 12 sessions that pipeline increments around a `SEAL`, resend them to another replica, skip and reuse sequences, and use `MULTI` | Each amount is a power of 4, so a total shows how often each increment counted. That must match its replies. |
| `latchdb bench run` | 20,000 updates a second to 60,000 keys | Its own model of its answers |
| redis-py, in the `season` scenarios | 10 sessions with disputes, rulings, races and live standings, while an operator seals 15 keyspaces | One outcome for each round, the same winners everywhere, final values that match the replies, and standings that only grow |

| Faults | In order |
|---|---|
| Process | Kills of a replica and of a failure group; pauses of a replica, a group and a region; a kill of all; three graceful restarts |
| Network | Two replicas cut off; a region split in half; one-way cuts of a group and of a region; a region cut off, and meanwhile killed and restarted |
| Disk | An empty, an old, an empty and an old disk, each once `check-restart` has passed. For the last two, the whole region is killed. |
| Operator | An event at a cut-off pair; a group without backfill; `remove`; `declare-destroyed`; `schema move`; a kill of all, with one wiped disk; a backup |

Each run ends with a cut of at least 5 s, of a region or of a failure group, which heals at the last update. The time until all digests are
equal counts from then. These runs are of `035581b` with `--seed 3`, three at a time on one busy 32-core machine. Settings are the defaults, except for
*small limits*: a checkpoint every 500 ms, 64 KiB log segments, and 16 KiB for the cache and the state delta threshold. The `season` runs have
`eviction_threshold_bytes = 0`.

| Scenario | Regions × replicas | Events | `OK` replies to redis-py | Equal digests after | Violations |
|---|---|---|---|---|---|
| `process-small` | 3 × 3 | 845,762 | 6,512 | 0.13 s | 0 |
| `process-large` | 2 × 13 | 2,102,531 | 5,708 | 0.30 s | 0 |
| `network-small` | 2 × 5, small limits | 837,314 | 6,297 | 0.07 s | 0 |
| `network-large` | 2 × 13 | 1,891,054 | 4,899 | 0.18 s | 0 |
| `network-deltas` | 2 × 13, small limits | 1,846,464 | 4,001 | 0.09 s | 0 |
| `disk-small` | 2 × 3 | 684,917 | 10,824 | 0.09 s | 0 |
| `disk-large` | 1 × 15, small limits | 1,567,521 | 11,738 | 0.06 s | 0 |
| `operator-small` | 2 × 5 | 838,766 | 2,293 | 0.30 s | 0 |
| `operator-large` | 2 × 14 | 2,234,841 | 2,933 | 0.12 s | 0 |
| `season-process` | 2 × 9 | 1,723,947 | 4,769 | 0.43 s | 0 |
| `season-network` | 2 × 9, small limits | 1,176,365 | 2,568 | 0.12 s | 0 |
| `season-disk` | 1 × 13, small limits | 1,176,471 | 5,074 | 0.14 s | 0 |

Most events are the final reads at every replica.

### Not exercised

- **In these runs:** separate machines, TLS, HTTP, the loss of unsynced writes, full or corrupt disks, clock jumps, added replicas,
  a lost region and a restore. A history covers at most 7,600 keys. The recorder adds no group and retires no keyspace
  that must keep its events, so `old_events_are_excluded` and `retirement_preserves_events` have no observations.
- **Anywhere:** the systemd unit on a running systemd, and this commit on separate machines.
- **Examples:** `compare_valkey.py`, nightly fuzzing, long simulator runs and the commands for many machines are not
  tests. `OTHER_BLOCKS` in `clients/interop/test_documented_commands.py` lists them. The move off Redis runs against
  `fakeredis`, and the benchmark's examples at a hundredth of their load.

### The evidence for each promise at that time

The list is model-labelled.

*Simulator* is simulation. *CI* names tests that `scripts/test` runs; those in `faults` check a history
of real processes. *Runs* names the scenarios above. Each named test passes, and the
fault scripts add about 350 scripted sequences. *Broken by* names the known issues
and limits that break the promise all the same. An empty cell means that none is known.

| Promise | Simulator | CI | Runs | Broken by |
|---|---|---|---|---|
| G1: an acknowledged update is on two disks, and persists | `single_copy`, `acknowledged_updates_persist` | `faults` | All | Two lost disks or a lost region |
| G1: a refused update never takes effect | `refused_updates_have_no_effect` | `faults`, `outcome_is_refused_only_if_every_attempt_was_refused` | All | |
| G2: identical state within 10 s, whatever the partition's length | `not_converged` | `faults` | All | `heal_exceeds_link_bandwidth` |
| G3: no answer is taken back | `answers_are_justified`, `answers_persist`, `yes_excludes_no` | `faults` | All | `corrupt_memory_answers_under_load`, and the wrong answers after a loss |
| G4: a session's reads are monotonic and include its updates | `monotonic_reads`, `read_your_writes` | `faults`, `refuses_writes_and_stale_reads_at_an_isolated_replica` | All | A session whose update two lost disks held |
| G5: one outcome, with every acknowledged update | The four G5 checks | `faults`, `guarantees` | All | The wrong answers after a loss, and `bootstrap_of_copied_permits_starts_second_history` |
| G6: a retry counts once | `retries_count_once` | `faults`, `test_stock_clients.py` | All | `chosen_event_ids_collide_in_old_keyspace` |
| Feeds deliver every event, under one ID | The three feed checks | `faults`, `rust_client` | All | |
| A retired keyspace answers `RETIRED`, and no other does | The two schema checks | `faults` | All | |
| A crash, pause or isolation of a replica or failure group is survived | Yes | `faults::process`, `faults::network` | Process, network | The refusals while one replica is down and another restarts |
| Seals then resume without an operator, normally within 3 s | `seals_stalled` | `faults` | | |
| Power loss of any set of replicas is survived | Yes | `keeps_synced_records_at_every_crash_point` | Process, with SIGKILL only | |
| One empty, old or corrupt disk per region is repaired | Yes | `faults::disk` | Disk | |
| Once a loss or a removal is reported as repaired, another disk may be lost | `scripted::two_copies` | `faults::two_copies`, the model check | Disk, operator | |
| Corruption raises an alarm, at one start only | | `log_corruption_raises_its_alarm_at_one_start_only` | | `corrupt_memory_answers_under_load`, `migration_accepts_later_foreign_segment` |
| A full disk or a failed sync only refuses updates | Yes | `resumes_in_a_new_segment_after_a_sync_failure_or_a_full_disk`, `seals_resume_when_a_replica_restarts_while_the_disk_of_another_is_full` | | |
| Loss, reordering and one-way partitions are survived | Yes | `faults::network` | Network, without reordering | |
| The failure timeout grows with the round trips of a region | | `region_with_round_trips_beyond_the_failure_timeout_keeps_its_streams` | | |
| Clock jumps change no answer | Yes | | | |
| With TLS, a replica with a slow clock starts | | `certificate_is_valid_at_any_earlier_time_and_until_it_expires` | | |
| Updates continue in a partition, unless their home region is across it, and seals wait | Yes | `guarantees`, `faults::network` | Network | `region_without_remote_entries_refuses_rounds`, `second_cut_with_full_disk_blocks_sessions` |
| A split region converges | Yes | `survives_split_of_region_into_writable_halves` | Network | |
| Logs stay bounded, and an idle cluster is quiet | `unbounded_log`, `not_quiet` | | | |
| Of two increments under one dot, only the acknowledged one counts | | `server::counters` | All | `concurrently_reused_dot_counts_in_two_regions` |
| Two histories of a region never merge | | `second_history` | | `bootstrap_of_copied_permits_starts_second_history` |
| Without `WAIT`, a reply comes within 5 s | `late_reply` | | | |
| A pipeline behaves as single commands | | `pipeline_replies_as_if_commands_ran_one_at_a_time` | All | |
| A session token orders the finishers of a race | `scripted::race_order` | `finisher_on_other_route_ignores_token` | | |
| Every interface gives the same results | | Conformance | | |
| Backfill delivers the keys that have already fired | | `backfill_finds_every_key_while_entries_are_relocated` | | |
| A group without backfill gets no event of a key whose updates all preceded it | `old_events_are_excluded` | `group_receives_exactly_the_new_events_after_a_minority_was_cut_off` | Operator | |
| A move keeps values, event IDs and acknowledgements | | `faults::key_move` | Operator | |
| After two lost logs, nothing becomes final until `accept-loss` | `scripted::lost_logs`, `scripted::witnesses`, `scripted::repaired_losses` | `faults::lost_logs` | | `two_snapshots_seal_round_again`, `destroyed_pair_contradicts_final_value` |
| Members can be added, removed and declared destroyed | Yes | `faults::membership` | Operator, without additions | `failed_remove_takes_effect` |
| A session is told that its updates were lost with destroyed disks | | `session_is_told_that_its_updates_were_lost` | | |
| A rolling restart fails no request, and seals do not wait for a failure timeout | | `fails_no_request_during_rolling_restart` | | |
| A backup has every earlier update, and restores | | `faults::backup`, `faults::recovery`, `format_fixtures` | Operator, without a restore | |
| An import is idempotent, and pays no prize twice | | `faults::transfer`, `import_export` | | `json_export_without_state_counts_twice` |
| An export can be imported into keyspaces without a counter, a tally or a trigger | | `imports_its_export_of_every_type_in_every_state` | | |
| At the memory limit, only growth is refused | | `refuses_growth_at_memory_limit_and_keeps_serving` | | `sealed_numbers_stay_in_memory` |
| TLS, tokens, rights and browser protections | | `server::security`, `server::http` | | `writer_id_works_with_other_token` |
| Malformed input gets an error | | `rejects_malformed_input_and_keeps_serving`, fuzzing | | |
| The demo and the examples work as printed, except those not run | | `command_line`, `rust_manual`, `test_documented_commands.py`, `test_documentation.py` | | |
