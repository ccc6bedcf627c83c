# Verifying every answer of a distributed benchmark

## Problem

At peak, 10 to 25 generators send 2 million updates and 500,000 queries a second. A key's value depends on updates from
several generators, there is no `GET`, and one wrong answer must fail the run. Preloading 30 million keys for each run
would waste machine time, so runs must also be repeatable on one preload.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Each generator owns its keys | No key would get concurrent updates from two regions, which is the case that needs checking. |
| Query only thresholds that are trivially reached or unreachable | An increment that counts twice would pass. |
| Query a small pool of keys with a measured baseline | The pool fits the cache, which flatters the query cost. |
| Record everything and check afterwards | A history takes about 280 bytes an event: 700 MB/s at peak. It remains as `--history`, for sampled keys. |
| **Every generator recomputes the whole schedule** | Chosen. |

## Design

Update `n` of a region is a hash of the seed and `n`, so the schedule has random access. One thread per generator adds
all generators' updates, 200 ms ahead of the clock, to a table of upper bounds (4 bytes a key). Half of the queries ask
for the bound plus one, so a single extra increment on a cold key is a wrong answer. The bound is loose only for keys hot
enough to change within 200 ms; the read-back covers those exactly.

A result file lists only the updates that were *not* acknowledged, as ranges. The report replays the schedule against
those ranges. A 28 s run at peak on 3 replicas gives a file of 216 KB.

Each preload and run stores its parameters in the cluster, in a `slots(1)` key, and the next run replays them. That also
gives each run a number, which makes its event IDs and round names unique.

## Cost

`cargo run --release -p latchdb-bench --example generator_cost`, peak on 200 lanes, one thread. The machine had a load
average of 50 to 90 on 32 cores, so these are upper bounds.

| Stage, per update | Zipf, numeric names | Uniform, UUID names |
|---|---|---|
| Schedule | 66 ns | 60 ns |
| Schedule, name and pack (own share of the load) | 115 ns | 109 ns |
| Schedule and model (the whole load) | 82 ns | 97 ns |

The model therefore takes a sixth of a core at peak and two thirds at 8 million updates/s. If it falls behind, a
suspicious answer waits for it, so lag cannot cause a false alarm.

One thread used to compute all updates and queries of a lane, and a cluster of three replicas has three lanes, whatever its shards. A lane now has one more
thread for each 1.5 million updates/s, and these take the send intervals in turn. The [capacity of shards](shards.md#capacity) shows the effect.

Inlining the schedule, formatting a name without a loop, prefetching the bounds of queries and avoiding one copy gained little. A run of 14 million updates
took 9.0, 9.8 and 12.7 s of user time before, and 9.0, 9.0 and 9.7 s after, alternately on a busy machine and without link-time optimization.
Letting each lane add its own updates to the model would save the second computation of the schedule. It was rejected: a redelivery could then precede
the modelling of its first delivery in a slower lane, and cause a false alarm.

## Wrong guesses and faults found

- I estimated 15 ns an update for the schedule, and measured four times that. The profile is flat: several hashes, the
  alias table, and a branch on the family, which is random by design.
- Convergence was first measured after the observers had finished. A query at a killed replica waits out its timeout, so
  the confirming digests came at 3.6 s for a state that was equal after 65 ms. The two now overlap.
- In overload, answers that took 12.6 s were timed instead of counting as misses at 10 s, because a replica starts a
  query's `WAIT` only when it reads the query. The generator now applies the deadline itself.
- An error after the load, such as a replica dying during the read-back, discarded the run's measurements, and a failed
  generator held the others at a barrier for ten minutes. Both came from reading the code, not from a run.
- Valkey's best trial was the largest pipeline tried (48 x 2,000), so the comparison now tries 24 x 16,000 as well.
