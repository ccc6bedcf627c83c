# Replacing an origin that stalls

## Problem

Every seal waits for every origin. On 200 machines, one origin that lost 43% of its CPU time to the host caused 65% of the slowest seals, and was never demoted.
Demotion needed round trips of 100 ms, or a sync that stayed slow for a second. A paused process sends no probes, so its round trips hide its pauses.

## Decision

Each replica keeps a 10 s average of the length of its current stall: the lateness of its timer, or twice the age of its running sync. A stall thus counts with the square of its
length, as it does for a seal that arrives at a random time. Only its first 150 ms count, so a single pause changes nothing.
The replica adds that average to the round trip in its status, which needs no new field.

| Question | Rule |
|---|---|
| Who steps down | An origin whose average exceeds 4 ms, and whose delay is over twice the lower quartile of the other origins |
| When | Only if its failure group has a steady learner, and no other origin has stepped down for 10 s |
| Who succeeds | The first learner within 1.5 times that quartile. Any other may after 6 s, since statuses can be outdated. |
| When it returns | Only into a vacancy, like any learner |

A region without learners keeps its roles.

The rule first used the median, as do the measurements below. It then replaced nobody in a region in which most origins stalled. With the quartile, a simulated region replaces four stalling origins of six.
Hubs, relays and forwarders still use the median, because the same rating makes a replica unroutable.

## Measurements

One region of nine with syncs of 2 to 10 ms, at 50,000 updates a second. One origin without clients is impaired from second 1 of 16. Cells have the range of each second's
seal p99 in ms from second 10 on, in one run. Without a fault it was 61 to 78, and no role changed.

| Fault | Before | After | Replaced after |
|---|---|---|---|
| Pauses of 50 to 300 ms, once a second | 94 to 221 | 57 to 70 | 4 s |
| Disk stalls of the same kind | 59 to 229 | 57 to 66 | 4 s |
| Pauses of 15 ms on average, for 43% of the time | 74 to 164 | 57 to 74 | 7 s |

With a tolerance of 5 ms for a late timer and a margin of 4 ms above the median, in place of 3 and 2, the first two rows were alike, and the last took 11 s.

Each replacement changed two roles: the origin's and its successor's. Acknowledgements and prizes did not change.

## Rejected, without being built

| Option | Why |
|---|---|
| Rating such a replica `Health::Slow` | It would move hubs and forwarders too, but state deltas avoid slow sources, and a heal makes every engine late. |
| Setting `is_busy` | It adds origins in a noisy region, and leaves a vacancy open if every learner is busy. |
| The mean lateness of timers | Timers are rescheduled after a pause, so a pause of 300 ms counts once, like one of 20. |

## Left

An idle learner syncs nothing, so a stalling disk shows only once it is an origin. It then steps down in turn, and the existing backoff limits how often it returns.

## Not built: three counted streams a region

With three origins a region in place of twelve, the median seal on 200 machines gained 30 to 70 ms, and the p99 nothing: that needs the right three.
Leaving the other origins uncounted, and forwarding their sealable updates, looks like a policy of admission. By reading, these rely on every working stream being counted:

- Increments of a sealable keyspace go to the stream that owns their writer, and the claim of a race goes into the batch of its finisher. Both need a counted stream.
- A replica is ready only if its origin is admitted, and an origin with a counted stream outranks one without.
- Early batches, and the evidence of a rollback, use the regional watermark as a bound on all batches of a region.
- A successor inherits the count, so each `Close` can move it to a stream on any machine.

It therefore needs a model first.

The [trace of 200 machines](full-size-fewer-bytes.md) shows what it would gain. A seal waits twice for the last origin of a region. The cells have the time from that region's first commit to its last, as p50 / p90 in ms, over 650 pairs of a seal and a region.

| Origins that count | With the close timestamp | With the watermark |
|---|---|---|
| All twelve | 26 / 55 | 30 / 61 |
| Every fourth | 12 / 24 | 13 / 30 |
| The three that were the most prompt in the preceding 8 s | 8 / 24 | 9 / 29 |

That is about 39 ms of a typical seal, of which the choice of machines gives only 8. It omits the hop that a forwarded result would add, and predates [the early outputs](early-outputs.md), which shorten the same waits.
