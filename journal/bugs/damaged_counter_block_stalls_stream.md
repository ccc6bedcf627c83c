# A damaged cold block stalled the stream of another region

**Found by** an independent tester (a model).

**Symptom.** Boards with counters were sealed and evicted during a partition, while the other side incremented them. One replica
was down, and a bit flipped in a cold file of another. After the heal, the damaged replica applied nothing more of that origin. It lacked
updates of unrelated keyspaces, and after about 10 s replied `LAGGING` to unrelated queries and `UNKNOWN` to unrelated updates.
Two damaged replicas also stall, and stay so until an operator acts.

**Cause.** `Store::load_incremented_keys` returns `false` until each incremented key is loaded, and a failed load never ends. So
`apply_urgent_sections` postpones the batch and the rest of its stream. The replica repairs itself only once the rest of its region is healthy.
[The fix that added this wait](outage_keeps_closed_keys_in_memory.md) names the cost, but `docs/operations.md` promises that only the keys of the block fail.

**It is open,** and no fix has been attempted. The change that causes it stays, because without it the outage of one region alone fills the memory of the others.

**Test.** `cold/damaged_counter_block_stalls_stream`.
