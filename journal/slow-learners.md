# A learner that cannot join the peak

## The problem

Published runs lasted 20 to 35 s. One of 252 s, on 70 two-core machines with `6c130f90`, **missed 2.6% of all prizes**, so its p99 was a miss. Four machines had 88% of those.
Two lost 0.6 to 0.75 core to their hosts, and two had slow memory. In a later run, two of them joined 1.0 to 1.6 of the 2 million updates a second.

Urgent sections hide such a backlog for 30 s. The replica then applied nothing until it had joined the queue, and afterwards only whole batches until it had caught up, which it never did.
Any set of 200 machines has a few like that, so a faster engine only moves the limit.

## Options

| Design | Result |
|---|---|
| Drain the queue more often | The share of time without prizes is at least the replica's deficit, whatever the period. |
| Sort a backlog by key | Lookups are about 40% of the engine's time, so this gains less than the deficit. Not built. |
| Install a delta of bulk keys behind the stream table, without a pause | It needs a second kind of adoption, for counters and dots that both sections change. Not built. |
| **Request an ordinary delta from before the queue, and discard the queue** | One new rule and no new message. Prizes wait for the transfer. |

A delta costs the keys that changed, and the backlog costs the updates. Under Zipf, that is many times less.

## The rule

A learner defers bulk sections for 120 s, or until the queue is full. It then joins a queue of under 32 MiB, and replaces a larger one by a delta from its own region. In both cases it defers again at once.
The adoption joins the sections within the delta's base, which the delta may omit. The others stay queued until the adoption, so that queries keep waiting for them.

Origins keep the earlier rule, since their queue limits their own updates. So do all members of a region of up to six, where a slow one limits the rate of statistics instead.
At first a demoted origin of such a region counted as a learner, and an existing test found that its checkpoint came four times later.

The model `batch_sections` has the action, with the mutant `ReplaceWithinBase`. The simulator's processor model charges a join when the table advances, so it cannot show the gain.

## Result

`benchmarks/measure_slow_learner.py --share 0.22`, with 500,000 updates a second for 200 s, on a busy machine. Each cell is one run, and both ran at the same time.

| At the learner | Before | After |
|---|---|---|
| Prizes that took over 5 s | 70% | 24% |
| Median prize | A miss | 598 ms |

With half of its peers' CPU time, the learner had no backlog in either build, because long turns have less overhead.
