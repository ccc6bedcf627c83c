# Survivors that each lacked a different stream of a dark region did not converge

**Found by** the project itself, as the limit of [an earlier fix](survivors_keep_different_parts_of_dark_region.md).

**Symptom.** Two healthy regions had different digests, and refused each other's sessions, until a frozen third region returned or was declared destroyed.

**Cause.** Each survivor was ahead in another stream of that region, by more than a cache. Neither state dominated, so no state delta could be adopted,
and counters cannot be merged from two such states without the batches of one.

**Fix.** A batch carries its origin's watermark. If that exceeds the receiver's watermark of the region, the batch is *early*: the origin had applied entries that the
receiver lacks. The receiver keeps early batches, apart from the cache, until its watermark has passed them. The other survivor fetches them, and then dominates.
Once they reach the greater of `cache_bytes_per_region` and `minority_backlog_bytes`, further early batches wait while the missing entries are being fetched. They do not wait while their region
is unreachable, since it may never supply those, and adds no batches.

**Rejected.** Waiting without a running fetch hung a random schedule: only a waiting batch revealed the missing `Close` of a retired stream.
Serving fetches from the `remote-N` files only moves the limit. The cache cannot keep these batches, because the replay of the missing stream evicts them.

**Cost.** Up to 96 MiB of memory for each other region by default, plus what the inbox holds when that region goes dark. A replica that lacks entries of one stream
sees at most that much of the region's other streams until it has them.

**Limits.** A state delta brings no early batches. A restart [dropped them](restart_drops_early_batches.md) at first.

**Tests.** `repair/survivors_lack_different_streams_of_dark_region` failed before the fix. It now holds because the survivor repairs the first stream before it applies all of
the second. `survivors_converge_although_each_lacks_a_different_stream_of_a_dark_region` cuts the region off before that repair.
