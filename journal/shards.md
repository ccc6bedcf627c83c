# Shards

**Problem.** Every replica applies every update, so 200 replicas carry no more than three.

**Decision.** Shards are unchanged clusters that divide Redis Cluster's slots. An earlier prototype of threads inside a replica joined two to
three times as fast on eight cores, and gained nothing on two.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the map lives | In the genesis, hashed into every file's owner and the peer handshake | A setting. An edited file would make two shards own a key. |
| Where keys are checked | In the gateway, on the network threads | In the engine, which is the bottleneck. |
| Readiness of other shards | Five monitors for each shard in the region, over the peer port | Probing all replicas, which grows with the region. |
| Added and removed replicas | An address book that is gossiped as a lattice | A file on each replica, which every change would outdate. |
| Feed event IDs | One `event_seed` for all shards | One for each. A division would pay prizes again. |
| A dead shard in `CLUSTER INFO` | `cluster_state:ok` | `fail`, after which ioredis uses no shard. |

These reasons are arguments: only the chosen designs were built. The key check is the only safety rule. It lies outside the simulator, so
`crates/latchdb/tests/server/shards.rs` covers it on real processes. Those tests failed after each of five manual mutations, which removed the check of
updates, of queries, of imports and of keys in several shards, and the map's part in the peer handshake.

At first, all three monitors moved on from a failed replica and never returned. With more than three replicas of a shard in a region, a rolling
restart would have left some without clients. Three monitors now stay with the first replicas by name, so that
[all replicas name one master](bugs/ioredis_slot_refresh_lets_seal_pass.md).

## Capacity

`benchmarks/measure_shards.py --repeats 1 --duration-s 6 --resolution-percent 12 --keys-per-shard 2000000` ran three times at `04191a3d`, on an idle
machine with 32 cores. Each replica had two cores, and the generator eight. These trials are shorter and smaller than the script's defaults.

| Million updates/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 1 shard | 4.57 | 4.20 | 4.57 |
| 4 shards | 10.14 | 7.88 | 9.32 |
| Ratio, against a target of 3.5 | 2.22 | 1.88 | 2.04 |

**The generator limited four shards.** They acknowledged all of 12 million updates/s in each run, but the generator's own delay had a p99 of 0.5 to 0.9 s,
which was nearly the whole latency. So the capacity of four shards is unknown. The leaderboard is one key, and will load one shard more than the others.

With [several threads for each lane](benchmark-model.md#cost), the same command with `--resolution-percent 10` gave these results at `0dc4fd60`:

| Million updates/s | Two cores a replica, run 1 | Run 2 | One core a replica |
|---|---|---|---|
| 1 shard | 5.95 | 5.47 | 4.14 |
| 4 shards | 12.14 | 13.20 | 9.19 |
| Ratio | 2.04 | 2.41 | 2.22 |

A timeout ended the third run with two cores, when one shard had passed 4.62 million updates/s and failed 5.47. The replicas had changed too, so the gain is not the generator's alone.

With two cores a replica, the generator is still the limit. It used 7.0 and 7.8 of its 8 cores at those rates, and its delay had a p99 of 0.4 to 5 s at the next ones.
With one core a replica it had 20, and a delay of 8 ms when four shards missed a part of 10 million updates/s. The replicas were then the limit, and the
busiest used a quarter more CPU than the least busy. That skew explains only a part of the distance to 3.5. The cause of the rest was not measured.

An idle replica of a debug build took 2.08, 2.36 and 2.60% of a core with one shard, and 2.62, 2.85 and 2.64% with 16, on a busy machine.
The cost of the key check is not measured.

## Online splitting, not built

A split is a move of some slots to a new cluster, and can reuse the steps of `schema move`:

1. The new shard starts with a genesis that names its range and its parent. It refuses every key.
2. It installs filtered state deltas of the parent until they are small.
3. A catalog change of the parent closes the range. After its barrier, every accepted update of that range is applied everywhere.
4. The last delta follows, with the dots, acknowledgements and finality. Once every region has it on two disks, the new shard's catalog opens the range.
5. The parent's catalog records the successor, replies `MOVED`, and deletes the keys.

At no time do both accept a key. The range refuses updates during steps 3 and 4, and a dark region extends that pause. A token with only the parent's
part is valid at the child, which starts from a state that covers it. The map becomes versioned, so the libraries would have to follow `MOVED`.
A cancellation must be decided in the child's catalog, against its opening. That needs a model first.
