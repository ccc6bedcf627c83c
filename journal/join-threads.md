# One join thread or several

**Problem.** Every replica joins every update on one thread. Going from two to eight cores raises a replica's update rate
by 11%, from 8.3 to 9.2 million/s. Would a store that is sharded by key hash use the cores?

## Experiment

`experiments/join-threads` joins the same updates into N real stores on N threads. It has 20 million counters and maxima
and one leaderboard, Zipf 0.99, and turns of 32 batches of 30 updates. With a barrier the threads meet after each turn,
as they must if a query or a snapshot is to see one frontier.

It favours sharding: splitting batches is not timed, each shard has its own dots, and the barrier spins.

```sh
cargo run --release -- 20000000 2.5 1 2 4 8
```

Figures are millions of joins per second on a 32-core AMD EPYC virtual machine: the median of three, and the range.

| Leaderboard share | Threads | Independent | With a barrier | Speedup with a barrier |
|---|---|---|---|---|
| 2.5% | 1 | 13.8 (12.4-13.9) | 12.0 (11.8-12.1) | |
| | 2 | 17.7 (14.2-17.8) | 14.6 (14.5-20.1) | 1.2x |
| | 4 | 28.4 (26.8-28.8) | 21.7 (21.1-32.0) | 1.8x |
| | 8 | 38.5 (35.0-40.3) | 54.3 (47.7-55.6) | 4.5x |
| 25% | 1 | 6.2 (5.7-6.4) | 5.2 (5.1-6.0) | |
| | 8 | 10.5 (10.3-11.3) | 12.0 (9.2-12.1) | 2.3x |

A barrier cannot make eight threads faster, so that row shows noise of about 40%. A pass takes only 0.1 s there.

Sharding scales less than linearly. A shard gets only a few updates from each batch but pays for each batch, and the
leaderboard is one key, so one shard takes all of it.

## Choice

One thread. On the two-core target, a second join thread would gain 20 to 30% and take the core that sockets, the log and
checkpoints use. It would also cost a dot table per shard, compound queries and snapshots across threads, and a state
machine that the simulator can no longer step as it is.

Reconsider for machines with eight cores, where joins could be 3 to 4 times faster. Validation and queries share the
engine thread, so they would have to be sharded too.
