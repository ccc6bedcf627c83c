# Concurrent checkpoints of a destroyed region

**Problem.** Once the simulator destroyed regions under load, 2 of 5,000 schedules never converged. Two survivors had each
checkpointed a batch that the other lacked, and had then restarted, which emptied their caches. The logs were gone. A counter
column is adopted only from a snapshot that dominates, and neither did, so seals stalled for good.

| Option | Verdict |
|---|---|
| Take the larger column | Never counts too much, but the result depends on the order of merges and replays: `max(a + x, b)` is not `max(a, b) + x`. Replicas at one frontier could give different final values. |
| One coordinator merges every member's state | Needs every member frozen, and a hold on finality: another agreement protocol. |
| The smaller state is replaced by the larger | Discards updates that survived, and is blocked once each side has retired a stream that the other lacks. |
| Adopt a snapshot that lacks only empty batches | Exact, but under load every batch has updates. |
| A checkpoint keeps the last 2 MiB of each region's batches, and a start puts them into the cache | Chosen. It loses nothing, and changes no safety rule. |

I built only the last. Checkpoints are concurrent if they are taken within the time that batches are in flight, and 2 MiB is half
a second of a region at peak. It adds at most 10 MB to a checkpoint of 400 MB. Batches from before the retirement of a keyspace
are left out, so that its keys still leave every file.

It prevents the stall, and cannot end one. States can still differ by more, after a long partial partition or with a small cache:
4 of 23,000 schedules stalled that way afterwards, which I did not analyse. Half of all schedules have caches of a few
kilobytes. Both counts are too small to compare, so the evidence for the fix is its scripted test.
