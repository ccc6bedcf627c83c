# Less engine time for wins, scores and validation

**Problem.** With uncapped tallies, a win took 1.1 µs on each replica, and latchdb led Valkey by only 1.3 to 1.8 times. Searches and checksums of
large tallies were 45% of the profile. An update of the peak took 270 ns of the engine, and one board with live standings took under 200,000 scores a second.
This continues [cheaper joins](cheaper-joins.md).

All figures are from a shared machine with a load average of 70 to 190. Clusters had their own cores, but shared its memory and its last cache.
One binary varied by 1.5 times, so only figures of one row compare. The old build is `02290438`, and all builds have thin LTO.

## Result

Three replicas on tmpfs, in alternating runs. The driver of `compare_peers.py` checked the wins, and had only two cores.

| | Old | New | Target |
|---|---|---|---|
| Batched wins, million/s, two cores | 0.96; 0.94; 0.86 | **1.55; 1.52; 1.55** | |
| Times Valkey with three shards, which took 0.50; 0.47; 0.44 | 1.9; 2.0; 1.9 | **3.1; 3.3; 3.5** | 3: met |
| Resident bytes a win | 38 to 39 | 38 to 39 | |
| Scores on one board, thousand/s, one core, both builds at once: median of eight, and range | 235 (176 to 269) | 313 (221 to 381) | 500: missed |
| The same with two cores, one build after the other | 276 to 326 | 292 to 305 | |
| Engine ns for an update of the peak, four runs. † had a checkpoint thread at work. | 251; 276; 279; 375† | 243; 254; 269†; 369† | 180: missed |

The gain at the peak is within the noise: it has few large tallies, and a replica validates only a third of the updates.

## Each change

`measure_store` with `is_state_durable` off, as for a client, an uncapped `wins` with UUIDs, and a board of a million with `progress_above`. `experiments/measure-large-values.patch` sets that up. Figures are ns of CPU
for an update, from builds that ran at the same time. Their digests and batch sizes were equal.

| Change | Its own gain, in each run | Cost |
|---|---|---|
| Validation reads no key unless a rule needs it. | Wins: 649 -> 104, 469 -> 83. Scores: 1,151 -> 93, 1,198 -> 75. The peak's mix: 123 -> 100, 115 -> 74. | None in bytes: a contained update was always logged again. |
| Plain numbers skip the hash and the stages. | The peak's mix: 74 -> 62, one run | A second path, which `unread_keys.rs` compares with the first |
| A win searches its leaf once, after a prefetch of every level. | 1,163 -> 779, 733 -> 494, 878 -> 539 | None in memory. The whole leaf is still verified. |
| Chunks of 256 scores instead of 512, with adjusted checksums | 2,816 -> 2,113, 2,319 -> 2,044 | 0.1 bytes a member |
| The counts apply 32 changes together, and the B-tree's child lists are prefetched. | 1,996 -> 1,975, which is within the noise. The counts fell from 24% of the profile to 14%. | 768 bytes a board. `ABOVE` reads up to 31 pending changes. |

Three changes have no figure of their own:

- **Turns and batches.** `JoinPacer` limits the bulk joins of a turn to 0.5 ms at the measured rate, and a score counts as 16 updates in a batch, because a batch is joined whole.
  With all changes, a prize beside 100,000 scores a second took 3.5 ms at the median and 10.0 at p99, against 5.8 and 11.2. Without scores it took 1.5 and 4.3. That is one run each.
  At saturation, the new build refused and retried several times as many requests, and its worst p99 was 3.0 s against 1.0 s.
- **Withheld queries.** A request that a queued section could change was evaluated up to three times. One query now predicts that. It matters only under overload.
- **Idle keyspaces.** With 2,000 tournaments and 5,000 updates a second, scans of all keyspaces took 6% of a core. Those for closed keys and race candidates have left the profile.
  **That resolves no gain:** the engine took 21% of a core against 22%, and 3.8% against 3.9% when idle, in one run each. The assignment of watermarks and
  `refresh_keyspace_closes` still visit every keyspace in each turn, and so do the memory statistics at each timer.

## Where the bytes go

An update took 12 bytes into each of 200 replicas, but 6 into each of three. `load --rate 2000000 --update-weight 20 --duration-s 1 --message-kinds` simulates the former.

| Received by an average replica | Messages/s | Bytes an update | Copies of a batch |
|---|---|---|---|
| Frames to a leaf | 524 | 9.09 | 0.93 |
| To a forwarder | 70 | 2.37 | 0.24 |
| To a relay; to a hub | 10; 135 | 0.35; 0.10 | 0.04; 0.01 |
| Mirroring, with its replies | 143 | 0.06 | 0.01 |
| Probes, gossip, checkpoints and samples | 141 | 0.03 | |
| **Total** | 1,023 | **12.0** | **1.23** |

**There is no hidden traffic.** An update has 9.7 bytes in that model, and 8.6 in a real batch of 200. One of three replicas receives only two thirds of the updates, which gives 6.
One of 200 receives 1.23 copies, because both forwarders of a column get every batch. [Shared forwarders](two-hubs.md) would save 6%, and lose the second tree.
By its fields, a batch's header has about 35 bytes, or 0.25 an update. Neither is worth a new wire format, so none was made.

## Not kept, and wrong guesses

- **Leaves of 96 events instead of 256** took 697 against 667 ns, and 496 against 612. That resolves nothing, and they need more memory.
- **"The second checksum of a small tally matters."** Checksums took about 45 of 600 ns of a win, and the first pass also pays the cache misses. The second one was left.
- **Validating plain numbers ahead of their group** would save a copy, but changes the order within a request.
- **The first prefetch left a stall** in the trie of weighted events, which every win searches too.
- **`measure_store` flatters the standings:** 1.6 to 2.1 µs, against 2.6 to 3.4 in a replica. Its heap has huge pages, which is the probable reason.

## What stands in the way

- **Standings.** The B-tree is 35% of a score, because it is searched twice by name: once to prefetch, and once to raise. The map is 30%. A path hint in each map entry would save
  an estimated quarter, and go stale with every split. The upkeep is therefore still part of the join.
- **The peak.** Validation is about 5% of the samples of a replica. The lookups are at their [limit](cheaper-joins.md#roofline), and the rest is protocol, wake-ups and queries.

## One replica among many

A replica that received 99% of its updates from another region took 280 ns for each, at 1.5 million a second, 12 million keys and with a checkpoint. One of 200 takes 220 ns outside the kernel. Their profiles agree, and are flat.

| Share of the engine's samples | On one machine | One of 200 |
|---|---|---|
| Prefetches and probes of the key tables | 17% | 22% |
| The loops that decode and join numbers | 11% | 18% |
| The loop that joins cells | 4% | 7% |
| The kernel | 13% | 14% |
| The three largest functions of the checkpoint's scan | 7% | Not running |
| The checksums of cells; those of batches | 1.4%; 0.9% | 1.2%; 1.1% |

Nothing was changed for it. Incremental checksums could save about 1%, and the largest stalls that nothing prefetches are the allocator's free lists (2%) and, during a partition, the marks of recent events (2.5%).
The protocol is spread over hundreds of functions, none with 1%. **The target of 180 ns needs fewer joins on each machine,** not cheaper ones.
