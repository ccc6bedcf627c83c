# Number blocks

## Problem

On 200 machines every replica receives 12 bytes an update and on average sends as many. That took 0.6 to 0.7 core outside the process, and the cost followed the bytes, not the messages.

A cluster of three receives 6 bytes an update, and I expected the difference in batch headers and gossip. It is not there: each of three replicas receives only two thirds of the updates.
By calculation, for the peak's batches of 133 updates:

| Bytes for an update | Before | After |
|---|---|---|
| Increments, 70%: a header, the lengths of the name, eight digits in four bytes, an amount | 4.9 | 2.8 |
| Maxima, 21.5% | 1.9 | 1.1 |
| Wins, leaderboard scores and results | 1.5 | 1.5 |
| Batch headers, dots and each section's first name | 0.7 | 0.7 |
| Frontiers in frames | 0.3 | 0.1 |
| Duplicates, from the second tree | × 1.23 | × 1.23 |

## Decision

From wire version 8 on, the origin of a cluster of at least 12 replicas moves the numbers of a bulk section into a block. A template has the keyspace, the prefix of the names, and the ranges of their decimal suffixes and of the operands.
A record has only the bits of its template's index and of those two numbers. The origin packs once, and logs, frames, caches and remote files all keep the packed form.

| Rejected, without being built | Why |
|---|---|
| Zstandard for each frame | A forwarder sends a subset of a frame, so it would compress again. A batch alone has only 1 kB, mostly digits without repetition. |
| Sorting names and coding their differences | The order of increments assigns their dots, and a permutation costs what sorting saves. |
| References to earlier names of the batch | By estimate, Zipf 0.99 repeats a sixth of the names, which saves about 2 bits a record. |
| Sending the second tree only what the first has not delivered | It saves a tenth. But a relay sees only its own column, so a paused forwarder would delay its leaves again. |

## Measurements

`measure_store --keys 3000000 --batch-items 133 --distribution zipf --cpu-time`, with and without `--pack-numbers`. Three alternating runs on a busy machine, in a build without LTO:

| For an update | Records | Blocks |
|---|---|---|
| Payload bytes | 8.6 | **5.5** |
| Join, ns at every replica | 83, 106, 109 | 104, 92, 102 |
| Validation and packing, ns at its origin | 108, 163, 166 | 326, 289, 326 |

The join's difference is not resolved, and may be up to 20 ns. An origin of 200 replicas packs 33,000 updates a second, which is under 1% of a core.
These runs read each section twice. The encoder now reads it once, which was not measured. Three replicas would pay that for a third of all updates, and save only two copies, so they do not pack.

`measure_large_region.py --replicas-per-region 13 --rate 40000` has batches of about 15 updates. The median replica received 19.8 and 20.5 bytes an update before, and 15.2 and 14.0 after, which includes the [shorter frontiers](remote-log-waits.md#relays-hold-frames-in-large-regions).

## Left

- UUID names gain nothing, and still cost the origin one pass. A template would save 2 of their 19 bytes.
- One increment with a path keeps all increments of its batch unpacked, so that their dots stay in runs.
- Limits in bytes, such as `state_delta_threshold_bytes`, now stand for about half as many updates again. A record takes at least two bytes, which bounds that.
