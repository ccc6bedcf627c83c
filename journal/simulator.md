# Making a simulated schedule cheap and sharp

**Problem.** A million schedules must fit in well under an hour of a shared machine, and each must run the production
code. With the default ticks, three replicas exchange about 19,000 messages in five seconds, nearly all heartbeats.

## Cost

CPU time for each schedule, on a machine that was oversubscribed two to three times, so the figures are rough.

| Change | Mean |
|---|---|
| First version: ticks of 12 to 250 ms, timers of 50 to 120 ms | 34 ms, 6,500 turns |
| A minimum tick that grows with the cluster, slower probes, shorter rounds | 27 ms, 4,600 turns |
| The same code on seeds 0 to 599, which the next two rows use too | 21 ms |
| Fat LTO, one codegen unit, `target-cpu=native` | 13 ms |
| Profile-guided optimization as well | 10 ms |

The profile was flat: 9% in the allocator, 4% in the event queue, and no function of the replica above 1%. The mean was
twice the median, because of the few schedules with five regions or default ticks. I kept those, and they paid: the
fetch to a failed origin appeared only with four regions.

## Choices

- **An observer inside the replica, or its outputs.** The replica first had a callback for every applied entry. The log
  records and the stream table turned out to be enough, and they also cover positions that a state delta adopts, which
  the callback never saw. I removed it.
- **Record attempts, not calls.** Each retry and hedge is its own record in the history. The checker then decides from
  dots and event IDs what may have counted, and the simulated client needs no logic that could hide a bug.
- **White-box checks are the sharp ones.** `monotonic_reads` found the issuer bug once in 85,000 schedules. One line that
  checks the same rule at its source finds it in the third.
- **Liveness checks found most bugs.** Twenty of the 27 protocol bugs in [bugs.md](bugs.md) are stalls or leaks. The rules for closing and
  sealing had been model-checked, and no schedule broke them. The bugs were in what the model leaves out: repair,
  truncation, retirement, forced closes and tokens.

## Wrong guesses

- My first mutation for "validate and assign the watermark in one step" applied entries between the two, in the same
  batch. It survived 6,000 schedules, and it is in fact harmless: a replica that sees the batch's watermark sees its
  updates too. The rule matters only if a heartbeat can pass the validated update, which the final mutation allows.
- A mutation seemed to be caught by a seed that failed without it too. The script now replays the seed on the
  unmodified code.
- I expected replayed messages after a restart to expose the duplicate forward. A mutation that restores that bug
  survived 20,000 schedules: the target must fail between its commit and its reply, and every retry must be refused too.
  The two tests of `scripted/forwards.rs` build those sequences, and each detects a mutation of that fix.

# Checking two copies, and drawing the operator's mistakes

**Problem.** A million schedules passed on `b70c83b`, and scripted faults then lost updates in a dozen ways. The simulator had
counted a copy when a sync returned, and never again. It waited for checkpoints before each further disk loss, and its
operator removed only machines that were gone.

| Option for the check | Verdict |
|---|---|
| Count the groups that have each batch in a log or a checkpoint | Passes a split region whose two checkpoints can never be merged. |
| Call the product's predicate | Checks nothing. |
| Decode the durable bytes, and replay from one checkpoint without each failure group in turn | Chosen. It fails at the first lost copy, so no second fault has to be drawn. |

Suspending the check during a repair would hide a truncation in that window. A lost disk therefore keeps counting until the
product reports it repaired, and that report is what is checked.

My first version compared every file with its last bytes, and decoded a whole segment after each append. Schedules hardly
noticed, but one scripted test with 16 MiB segments ran for over nine minutes. Files now have versions, and scripts use 16 KiB
segments. With large regions in one schedule of six and the new rounds, a schedule costs about 160 ms on a shared machine.

## What it finds in `b70c83b`

Seeds start at 0. The faults marked * fail so early that each was enabled by itself, for 1,000 schedules; the others had 5,000.
"Repaired" was that release's runbook test. I assigned failures to faults by their round and check, and did not read each trace.

| Fault | Check | First seed | Failures |
|---|---|---|---|
| A stopped replica is removed with one of two copies | `unsafe_removal` | 78 | 11 |
| A wiped replica of a split region does not refill its log | `false_repair` | 872 | 4 |
| The repair test passes with one copy | `false_repair` | 425 | 7 |
| `check-restart` passes with one copy after a declaration | now `missing_alarm` | 133 | 33 |
| A resent update is acknowledged with one copy | `acknowledged_single_copy` | 712 | 3 |
| A deleted data directory keeps acknowledging* | `single_copy` | 28 | 37 |
| Two wiped disks let a key seal without an update | `outcomes_include_acknowledged` | 3,118 | 1, and 32 stalls or divergences from seed 0 |
| Running or partitioned replicas are removed | `unsafe_removal` | 310 | 16 |
| A destroyed region returns and serves | It still served 10 s after the heal | 700 | 18 |
| A file of another cluster*, or of another replica* | `foreign_file_accepted` | 8; 2 | 110; 92 |
| An edited genesis* | `foreign_file_accepted` | 4 | 98 |
| One dot in 20 is reused* | `acknowledged_updates_persist` and others | 3 | 344 |
| A restored cluster seals without an update | `outcomes_include_acknowledged` | 117 | 27 |
| A counter is too high after a restore and an added region | `refused_updates_have_no_effect` | 2,495 | 2 |

Three of these checks changed afterwards, so their counts may include false alarms. The resend check also required the batches
before the acknowledged one, which may rightly be under repair, and counted a loss that occurred while the reply was on its way.
The history kept final answers whose keys were lost, although
replaying updates to those keys is the documented recovery. And a replica now learns of its removal in the server's handshake,
which is not simulated, so only its refusal to restart is checked.

## What it found in the fixed code

| Bug | Frequency | Fix |
|---|---|---|
| Right after a restore, a key that was final in the backup accepted replayed updates | Up to 6 in 8,000 schedules | Such a key stays closed. |
| [Concurrent checkpoints](concurrent-checkpoints.md) of a destroyed region | 2 in 5,000 | Checkpoints keep recent batches. |
| A starting replica waited for entries that its peer had lost in a restart; a gap was fetched for ever | 6 in 3,800 | It asks again; the gap ends. |
| A `Close` whose batches were lost was not superseded if a holder had repaired an earlier loss | 2 in 12,000 | Missing batches prove the loss. |
| A replica panicked on gossip that removed its whole region | 2 in 12,000 | It ignores that gossip. |
| A queued lost batch hid the forced `Close` at its sequence; an activation waited for a lost batch | 1 in 8,000 each | It fetches the `Close`; a closed stream ends the wait. |

Not fixed, all after a loss beyond the fault model:

- A surviving batch retires a stream that only the lost disks knew, so it is never applied. Cutting the stream before it needs a
  promise that freezes a stream which already has a `Close`.
- The activation of a feed group waits for a stream that only the lost disks knew.
- Only the lost disks had the region's genesis `Close`.
- `accept-loss` can succeed while the loss of an uncounted stream is still being decided. The alarm then returns.
- A replica never truncates what it logged for a forced close in another region.

## Mutations in one build

One release build for each mutation was too slow for CI. All edits now go into one build, each behind a run-time switch: 40
mutations took 90 s on 6 threads, with the build. Large regions made that search several times slower, so it skips them. Two of my new ones survived 3,000 schedules, and I dropped them as probably
harmless: other regions' streams are admitted even if their genesis is no root, and tokens keep a replica that has not caught up
from answering a session.

## A deterministic cost for load

The cost of a turn was its real time, so runs differed, and 2 million updates a second were out of reach. Scaling bytes and limits
down would have distorted every fixed size in the protocol. One key of 1,000 bytes stands for 100 updates instead, and costs are
per byte and per packet. One run each, with a region cut off for 6 s, before urgent sections:

| Replicas | Cost | Cache | Refused | Cores in use |
|---|---|---|---|---|
| 2 x 13 | 100% | 32 MiB | 0 | 1.0 |
| 2 x 13 | 140% | 32 MiB | 1.1 million | 1.3 |
| 3 x 13 | 130% | 56 MiB | 0.95 million | 1.3 |
| 3 x 13 | 140% | 8 MiB | 0.77 million; 0 without the cut | 1.4 |
| 5 x 13 | | 32 MiB | Not finished in 150 s and 19 GB | |
| 200 real machines | | | 4.8 million | 1.35 |

The refusals come 2 to 5 s after the heal, as the paused batches are replayed. The 30 s of slow answers on real machines do not
appear. I chose 140% after seeing these runs; it matches the measured use of the cores.

## Five failures in 26,738 schedules

| Seed at `9c6fad5` | Cause | Fix |
|---|---|---|
| 101777 | An origin confirmed a forwarded retry. The learner waited 2 s for that frontier, meanwhile learned that both copies were destroyed, and then acknowledged. | A forwarded update that is in flight during a removal gets `UNKNOWN`. |
| 117202 | Truncation rounds reported only the own region, so the votes of a forced close elsewhere stayed for good. | They report every region. A destroyed region's records stay until all its streams are closed and checkpointed. |
| 124536 | The simulated operator retried a refused removal in the next round, which still expected that replica. | The simulator drops such retries. |
| 113913, 125340 | The simulator kept the scheduled start of a node across a restore to a smaller cluster. | It drops its actions at the end of a phase. |

## A loss that went undetected

Seed 224552 failed only `missing_alarm`, through an error of the simulator, but hid a wrong answer. A holder counted the repair of an earlier,
since wiped, log as its own copy. A stream of 41 batches then closed at length 0 without a recorded loss, and a key read as final with too
low a value. A copy now counts only for the log that made it, and the round queries every closable key before `accept-loss`.

Seed 305161 was open at that time, and has its [own entry](bugs/race_positions_differ_between_replicas.md). A replica numbers a race's claims in the order in which it decides them, and neither snapshots nor digests hold those
numbers. The likely cause is a surviving claim that arrives below a watermark that has already passed it. That is from reading, and not confirmed.

## Concurrent states behind forgotten streams

Seed 604041 at `22bd2ca` failed `accept_loss_failed`, and is [fixed](bugs/concurrent_states_never_converge.md). Two disks of one region are wiped. One replica of the other region has
four batches of a stream in its state only, and lacks batches of older streams that all others have applied and forgotten. Neither side
can fetch its missing batches or adopt the other's state, so the lossy `Close` applies at that replica alone. The three replicas of the
undamaged region have restarted meanwhile, and never finish catching up.

This is the stall `concurrent_states`. `find_known_stall` joins only the streams that are not forgotten, which is the likely reason that
it misses this one. The check is unchanged. Release 0.2.0 documents the stall; the sequence was not run on it.

## Sweeps before release 0.4.0

| Commit | First seed | Schedules | `safety` | `hang` | `slow` |
|---|---|---|---|---|---|
| `a359362` | 50,000,000 | 30,000 | 2 | 0 | 4 |
| `251c4534` | 190,000,000 | About 9,400, stopped for the fix | [1](bugs/minority_rejects_schema_with_new_region.md) | 0 | 1 |
| `d660a388` | 192,000,000 | 20,000 | 0 | 0 | 4 |
| `d660a388`, with a spanning region | 1,193,000,000 | 10,000 | 0 | [1](bugs/move_hangs_after_flapping_site.md) | 11 |

The slow seeds at `d660a388` were 192003567, 192006027, 192008649 and 192016400, with up to 12.6 s, and 1193001118, 1193002199, 1193003754, 1193003984, 1193005627,
1193005834, 1193006593, 1193007924, 1193008396, 1193008687 and 1193009639. Two of those were moves of 28 and 40 s, and the others took up to 16.2 s.

The [causes](bugs/undiagnosed_schedules.md) of both `safety` failures at `a359362` are fixed. The slow schedules took up to 15.4 s, and are a
known issue.

With a spanning region, 3,000 schedules passed while only origins published, and 1,999 ran with mirrors that publish. None of those failed a safety check.
One hung, for a [cause](bugs/session_names_missing_recovery_dependency.md) that is fixed, and two were slow: one for a cause that is fixed, and one because the voter changes
of a rebuilt site took 11 s.
