# One limit on statistics for the whole cluster

## The problem

On 200 machines, [4 million updates a second](full-size-fewer-bytes.md) had 12% refused, including 1,225 wins and results. A round with a refused result never seals, which explains most of the missed seals.
The timeline of that run and the code suggest two causes:

- **Each region shed alone.** For the last 10 s, most seconds had 755,000 refusals, which are all statistics of one region. The other four still committed 3.25 million a second, which every replica must join. Queries took 2.2 s.
- **The Rust client gave up a whole batch** once shed statistics had spent its budget for retries. A win or a result that one slow origin had refused in the same batch was never sent to another.

## Options

| Signal | Verdict |
|---|---|
| Each origin sheds by its own queueing delay | Not built. The faster origins would set the rate, and the slower ones still fall behind. |
| The statuses of probes | Not built. In a region of 40 they are up to 2.2 s old, and few cross regions. |
| One bit in a batch, and 15% less in each step | Built. At three times the capacity, prizes took seconds for 8 s, and it then accepted a third less than before. That is one run on a noisy machine. |
| **A rate in a batch** | Chosen. One step reaches the limit, and repeated marks do not lower it further. |

An origin of a region with learners marks a batch every 100 ms once its bulk queue has over 100 ms of a stream, and has not shrunk in two windows of 150 ms. The mark is 50 to 90% of its rate of joins, by the size of the queue.
A replay sets none. Once over a third of a region's origins mark, every origin divides that rate among all streams by max-min fairness, from the rates that it applies itself.
At an origin, a connection with less than the mean share goes first. Without marks, the limit grows, and ends after 3 s.

An origin that trails its large region now refuses urgent updates with `REFUSED`, and the Rust client retries the keyspaces of a batch that were not shed.

## Results

`benchmarks/measure_burst.py` on an idle machine of 32 cores: 14 replicas, 1.5 million updates a second, and 6 million for 20 s. Three alternating runs, without link-time optimization. Times are p99 in ms.

| | Without the limit | With it |
|---|---|---|
| Prize in the worst second | 377, 229, 254 | 246, 213, 262 |
| Prize in the whole run | 179, 135, 136 | 149, 126, 161 |
| Seal in the worst second | 655, 311, 311 | 393, 344, 393 |
| Query in the whole run | 1,037, 1,219, 1,394 | 1,968, 178, 1,552 |
| Million statistics refused, of 126 | 32, 26, 28 | 26, 22, 27 |
| Wins and results refused | 0 | 0 |

Both were normal in the first second after the burst. **These runs resolve no gain, and do not reproduce the failure.** Twelve of the 14 replicas are origins, whose own queues shed early enough.

The simulator's `load --region-count 2 --region-size 21 --rate 300000 --join-cost-factor 20 --update-weight 20 --cost-percent 100 --cost-spread-percent 50 --shared-cores --duration-s 12 --probe-rate 10` has learners. One seed:

| | Without the limit | With it |
|---|---|---|
| Prize, p50 / p99 | 147 / 328 | 104 / 332 |
| Seal, p50 / p99 | 496 / 760 | 444 / 721 |
| Updates in requests with a refusal, of 3.6 million | 1.54 million | 1.87 million |

So the limit costs an eighth to a sixth of the accepted updates there, and shortens only the median. At `--rate 170000` it changed nothing. The simulation of 200 replicas ran out of memory, because their logs are in it.
`burst_in_a_fast_region_is_limited_to_what_a_slow_region_joins` shows what the limit is for: at twice the capacity of the slow region, its backlog drains during the burst, and the light origin refuses nothing.

## The first version was too eager

All figures above are from a version that marked any such queue. On 70 machines it also refused 45,714 updates by the end of a preload and a peak, all apparently in the preload, and engaged twice at 3 million updates a second.
One of those limits was only 6 MB/s, so a short stall had caused it. The latencies of that run were lost. In its burst, replicas were unroutable for up to 13 s, and its runs together had 7.1 million refusals for `update_queue` and 4,238 for `not_admitted`.

A first mark therefore also needs the earlier rule to be refusing statistics at that origin: a backlog that has grown for 750 ms, at a third of the region. The limit then starts only where updates are already refused.
Only the simulator's test has run that version.

## Still open

- The first 1 to 3 s of a burst are accepted almost in full.
- Up to a third of a region's origins, and any learner, can still fall behind.
- Fairness covers only this limit. The update queue is still first in, first out, so a flood of new wins delays other clients. HTTP clients count as one sender, and so do the clients of one learner.
- Regions of up to six replicas send no marks.
