# Statistics get no streams of their own

## The question

Statistics share each origin's stream with wins and results. On a link that cannot carry both, the origins therefore refuse them. With streams of their own, they would be accepted and arrive late.
[`experiments/separate-streams`](../experiments/separate-streams/README.md) has a model-checked [design](../experiments/separate-streams/design.md) of that, and its models.

The condition for building it was that the shared stream misses the target for narrow links or for bursts, **and** that a trace blames the shared stream.

## Decision

It is not built. Narrow links missed their target for other reasons, and one between two regions now meets it.

The rows about 200 machines come from a study of release 0.5.0, and the others from `benchmarks/measure_network.py narrow-link`.

| Measurement | Result | What it says about the shared stream |
|---|---|---|
| A link with 30% of the traffic, before [pacing](narrow-links.md#pacing) | Prizes took about 200 ms longer in the worst second. The hub's backlog stayed under 40 ms from 2.2 s on. | Nothing. The late seconds had lost packets, from bursts into the link's queue, which separate streams would share. |
| The same link with pacing | Prizes take up to 45 ms longer from 3 s on, and seals 62, against targets of 50 and 100. | The target needs no separation. |
| The first 3 s of that link | Prizes take up to 1.5 s. The hub's backlog peaks at 0.8 s. | **This is its cost.** Wins wait behind the statistics that were accepted before the first pause. About 0.6 s would remain, in which the hub finds the capacity. |
| Three regions, and every link to one at 30% | Prizes stay 1.2 to 2.9 s late. | Little. The duplicates of a [futile detour](narrow-links.md#what-remains) fill the link. |
| The peak on 200 machines, with two clusters of 0.5.0 standing in for two classes of streams | Prize p99 142 and 125 ms, against 121 to 155, for 0.25 more cores | No gain |
| 3 million updates/s, in the same way | 143 ms against 297, with 8% of the statistics refused against 1.1% | A gain. The shared stream has since reached [127 ms without a refusal](full-size-fewer-bytes.md#the-peak). |
| Heals after 6 and 90 s, in the same way | Normal after 5 and 15 s, against 10 and 17 | A gain after a short cut. After a long one, wins and rounds are over half of the bytes. |

| What it would cost | |
|---|---|
| Protocol | 18 new rules, in counters, writers, retirement, state deltas and tokens |
| Code | 4,000 to 5,000 more lines, by estimate |
| Counters from before the upgrade | 24 ns an increment instead of 6, and 16 bytes instead of 10 |
| A destroyed region | It could lose minutes of acknowledged statistics, instead of a second. |

## What would reopen it

- **A burst.** With 6 million updates/s, of which the excess is statistics, a trace shows late prizes whose batches waited behind bulk bytes in a socket or a frame. A wait in the engine does not count, since both classes would share it.
- **A link that changes often.** If its capacity falls every few seconds, the first 3 s are most of the time.
- **Users who need statistics accepted** while a link is narrow for minutes, and who accept their loss with a region.

A smaller step comes first in the second case: pausing statistics at the first overflow would shorten the backlog. It would also refuse some on a link that carries one copy.
