# An independent check of redeliveries, replaced backlogs and immediate answers

A model that had written none of it tested [redeliveries](redeliveries.md), the [replacement of a learner's backlog](slow-learners.md), [immediate answers](unbatched-reads.md)
and [reads at a slow replica](slow-replica-reads.md). It found no lost update, wrong answer or broken session.

## Finds

| Find | Fix | Test |
|---|---|---|
| While a learner downloaded the delta that replaces its backlog, its engine thread never slept. It applied no entry, but the queued ones made every turn due. | Entries make a turn due only if they may be applied. The CPU time that this saves is not measured. | `learner_sleeps_while_it_waits_for_the_chunks_of_a_state_delta` |
| The division of a chunk of scores copied its upper bound to the array that verifies it. A flipped bit there could then change a count without a report. | The division compares the two first. | `division_does_not_copy_a_changed_upper_bound` |
| A tally with two event hashes is never taken for a redelivery, so its floods are neither confirmed nor paced. That concerns only the keyspaces from before release 0.3.0. | None. Its redeliveries are logged as in release 0.5.0, which is safe. | None |

## The flagged runs of the benchmark

The history omits the consumer, so the checker starts the 10 s of G2 while that still writes. The consumer stops after 21 to 23 s, and the load lasted less.

| Run of `measure_network.py redelivery` | Violations | Evidence |
|---|---|---|
| Only the copy check | 1 | One load converged after 13.8 s. Its consumer wrote for 20.5 s, and the measured load lasted 8 s. |
| With the paced log | 1 | One load converged after 10.8 s. Its consumer wrote for 21.2 s, and the measured load lasted 12 s. |
| The same, on three busy cores | 1 | Its author read the report, which was of the same kind. I did not have its output. |
| A new run with loads of 20 s, on eight cores of a busy machine | **0** in 159,791 events | The longest convergence took 5.7 s. |

The histories of the first two were not kept, so their cause is inferred: each had exactly one load over the limit, and one violation.
The checker never sees the consumer's own keys, so this benchmark cannot show that a redelivered win is lost.

With 150,000 wins in flight, the new run had a prize p99 of 29 ms against 27. Its consumer got 76,000 a second, which is the rate of the paced log, and not the 298,000 of the earlier run.

## Random schedules

The simulator's clients send no flood, and its learners rarely replace a backlog. I therefore changed the thresholds in a temporary build, and left the rules alone.

| Temporary change | Schedules | Reached | Violations |
|---|---|---|---|
| Every request with a contained event is a flood, and is divided unless it has an order-sensitive update. | 434, of which 45 had a spanning region, and 174 lost two groups or a region | 1,721 sub-requests acknowledged without a record | None |
| Half of the learners join nothing for 0.4 s, and request a replacement after 0.15 s, whatever the size. | 104 before the first fix | 160 discarded queues | 12 times `busy_loop`, partly from the change itself |
| The same | 643 after it | 3,676 discarded queues, 139 of closed streams | None |

No mutation was run against these builds. The schedules of CI still do not reach a copy check.

## Scripts

`scripted/redeliveries/configurations.rs` and `scripted/sections/slow_learners.rs` have them, and all held.

- A redelivery at a learner, and one during whose check a replay begins, get a token that covers the originals.
- With `survives = "region"`, a cut-off site acknowledges none, and the others log them.
- They are logged throughout a rolling upgrade from wire version 7, after a destroyed region, and during the replay after a restore or two lost disks.
  The alarm `logs_lost` can precede that replay by seconds. A check can succeed meanwhile, once an audit has found two copies again.
- A replaced backlog with restarted origins, counters and eviction leaves equal digests, also after a restart of the learner. Its session reads yes or `LAGGING`.

## By reading only

- A `SEAL` or a race finisher cannot pass a paced request of its connection. Each shard runs its own copy checks.
- No stream is forgotten while a closed one has queued sections, so the base of a delta implies no stream that the replacement overlooks.
- An early installation has the acknowledgements of a snapshot shard before its keys, and makes tokens cover them first.
- An immediate answer makes the checks of `evaluate_step`, and a read that moves to a faster replica carries the session's token.

## The tests of the score counts

They are as strict as at `6c130f90`. Each of the four old corruptions has its counterpart, and two are new.
The memory bound is 2,048 bytes and 32 for each score. The old bound on the number of chunks permitted about 5,000 and 33.
