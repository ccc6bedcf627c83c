# The step to 100 times the load

On paper only. 100 times the peak is 200 million updates a second on 3 billion keys.

**What breaks.** Every replica applies every update and holds every key.

| Resource, per replica | Today | At 100 times | One machine |
|---|---|---|---|
| Joins, at 100 to 280 ns | 0.2 to 0.6 core | 20 to 56 cores | Possible with sharded threads |
| Memory, at 100 bytes a key | 3 GB | 300 GB | Possible, but an empty replica needs over 10 minutes |
| Traffic in and out, at 10 bytes an update | 20 MB/s | 2 GB/s | Possible, but 200 times over for no gain |

A large machine could do it. But 200 copies of everything is waste: queries need only a few copies per region. The step
is to partition keys.

**Shards.** Hash keys into 128 shards. Each is a cluster as it is today, with 3 replicas in each of 5 regions: 1.6
million updates a second and 23 million keys, which 15 two-core machines carry now. That is 1,920 machines, under 10
times today's, for 100 times the load. Each replica takes 100,000 updates a second from clients instead of 10,000, so
batches are larger and packets per update fewer.

**What carries over.** G1, G2, G3, G5 and G6 are per key. A seal waits for the 15 streams of its shard instead of 200,
which shortens its tail, and a stuck stream stops 1/128 of the seals.

**What must change.**

- *Tokens.* One frontier per shard that the session has touched: 15 positions each, 20 KB for all shards. A query sends
  only its own shard's part.
- *Dots.* One writer per shard, so that sequences stay dense. Clients route by key.
- *Compound queries.* All-of and any-of are monotone, so a client can evaluate the operands at their shards and combine
  them. No snapshot across shards is needed.
- *The hot leaderboard.* 5 million updates a second to one key exceeds a shard. Hash a large map by member, and seal it
  by sealing every part. It is final when all parts are, and its ranking is a merge of theirs.
- *The catalog.* One shard decides it, and the others learn it as a fact, as replicas do from peers today.
- *Resharding.* Copy a range by state delta, close it in the old shard as a `SEAL` closes a key, and open it in the new
  one when that is final. Updates to the range wait for one seal. Counter dots for the range must move with it, so the
  dot table needs to be per range. This is the only new protocol.

**What does not shrink.** Cross-region traffic is 200 million × 10 bytes × 4 regions × 2 copies, or 16 GB/s. At that
price the second copy should become a parity frame, and keys that are read in one region should stay there.
