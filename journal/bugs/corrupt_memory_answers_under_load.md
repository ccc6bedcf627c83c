# A corrupt store kept answering while updates continued

**Symptom.** A replica whose final value was corrupt under valid checksums gave that value for as long as the cluster had no pause of 2 s.

**Cause.** Digests are comparable only at equal frontiers.

**Fix, for final keys (version 6).** A final key is the same at every frontier. Each second, a replica sends a peer the final keys of 32 random buckets of its
hash indexes, and compares the peer's hashes with its own. It asks every reachable member about a key that differs, and stops answering if it is outvoted.
A tie only raises the alarm, because a peer that has evicted the key abstains, and a correct replica must not stop for that. The simulator fails a schedule
in which any replica reports a mismatch.

By calculation, one corrupt key among 100,000 final ones in memory is found after about 11 minutes. A fault that changes 1% of them is found within seconds.

| Rejected option | Reason |
|---|---|
| Compare a running hash of each stream's batch checksums | It passes the script, which changes a log record, and finds no fault of the store. |
| Digest the final keys up to a timestamp | Replicas evict different keys, and the digest of the cold files is one sum. |
| Walk the table with a cursor | A compaction invalidates the cursor, or would have to wait for the walk. |
| Digest the whole state at an agreed timestamp | It covers every key. But each replica must hold back later batches until it has all earlier ones, which stalls its answers for a trip between regions, and must then scan the store. It was not built. |

**Fix, for the other keys (version 6).** Values only grow, so a replica that could serve a session of another must contain every value that the other had.
Each second, a replica therefore also sends pieces of random keys of any keyspace, about 16 KiB in all, with its session frontier. A piece has 2 KiB at most, and starts
at a random position of a large value. The peer waits until it has joined that frontier, and reports whether a join with the piece would change its value.
If so, both put that piece to the same vote. A value that is too high stops the sampler, and one that is too low stops the peer. No stream is paused.

The first version checked the queue of bulk sections only for the streams that the frontier names. A frontier also implies retired streams, and 18 of
2,473 schedules reported a false mismatch.

The part of a key that is in a cold file is sampled once a query or an update has loaded it. The total in the stub of a tally is compared only after such a load.
The catalog and moving keyspaces are not sampled. A key that a replica lacks is found only when a peer samples it.

## What has no fix

**Answers before the comparison.** In run 1, a client fills a round with b. In run 2, it fills it with a, and a fault then changes replica R into exactly its state of run 1.
R is now cut off, and is asked for the round. It has the same state and inputs in both runs. In run 1 it must answer b, since a partition delays no final answer that a replica
has. So it answers b in run 2. Only asking another replica before each answer avoids that, at the cost of every answer during a partition.

This covers only a fault that yields another valid state. A checksum of each final value in memory, verified before each answer, would catch an ordinary bit flip. That was not built.

**Copies that outvote the correct state.** In run 1, the round is b, and replica C is corrupted to a. In run 2, the round is a, replica A is corrupted to b, and B loses its disk and
copies A, as it also does in run 1. All three states are the same in both runs, and the correct value differs. So the loser of a vote keeps its data, and an operator decides.

**Tests.** `disks/corrupt_memory_answers_under_load`, `disks/corrupt_open_key_answers_under_load`, `corrupt_store` in the simulator, and `samples_*` in the store.
The mutations are `final_keys_are_not_sampled`, `open_keys_are_not_sampled` and `lacking_replica_starts_no_vote`.
