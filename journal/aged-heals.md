# Heals of an aged store

## Problem

After a cut of 10 minutes at peak, replicas were identical after 14 s on a new store, and after about 35 s on an aged one. A delta of one hour had
2.4 GB for 0.27 GB of new events. On 200 machines, the heal of a cut of 90 s delayed acknowledgements by 3.7 s, and answers were missed again 33 s later.

## Only new events

A delta had every event of each changed tally, from two places. A flush rewrote a record whole under one stamp, and a small tally in memory has no stamps.
The receiver joined those old events into its stubs. Their totals then seemed to reach the threshold, so it loaded them, and then it evicted them again.

| Option | Outcome |
|---|---|
| Records that append, joined at reads and merges | Not built. A flush would not read the old record, so it could not tell a repeated event from a new one. A stub would know only a range for its total, and every key with two records would cost a digest its reads. |
| The stamped pieces of large values, for small tallies too | Not built. It needs no new format, but every load, backup and rebuild would join up to a dozen pieces for each tally. |
| A stamp index for each event of a record (**chosen**) | A prefix that all other readers skip. |
| A stamp for each event in memory | Not built. It would cost memory at all times. |
| A second set of the events since the cut | Not built. By count, 400 MB after 10 minutes. |
| A mask of 56 bits for each changed tally, only during a cut (**chosen**) | 8 bytes a tally. It selects all new events, and each old one with a probability of about their number in 56. |

`measure_store --keys 1000000 --keyspaces wins --distribution zipf --partition-s 600 --earlier-wins 30 --threshold-mib 1800` runs two real stores in virtual time,
and multiplies by 30. It has only the tallies, whose stubs take about 900 MB. Sizes and counts are deterministic. **Times are single runs on one core of a machine with a load of 70 to 200,**
so they can differ twofold. Installation includes the loads, evictions and merges that it causes. "Events" is 8 bytes for each logged win, including those of tallies that then reach their cap.

| Case | Variant | Delta, MB | Loads | Evicted, MB | Scan and packing, s | Installation, s |
|---|---|---|---|---|---|---|
| 10 minutes, aged; 184 MB of events | Before | 944 | 1,755,000 | 0 | 2.8 | 9.7 |
| | Stamps alone | 414 | 213,000 | 0 | 7.7 | 5.9 |
| | Masks alone | 672 | 1,165,000 | 0 | 4.6 | 10.6 |
| | Both | **187** | **10,500** | 0 | 4.2 | **3.1** |
| The same with `--threshold-mib 1100` | Before | 1,080 | 2,112,000 | 1,905 | 4.7 | 86 |
| | Stamps alone | 238 | 14,000 | 1,404 | 6.7 | 39 |
| | Masks alone | 866 | 1,646,000 | 1,591 | 6.5 | 137 |
| | Both | **183** | **6,200** | 1,096 | 6.4 | **29** |
| One hour with that threshold; 751 MB | Before | 2,621 | 5,077,000 | 3,908 | 10.8 | 311 |
| | Both | **612** | **35,000** | 2,872 | 17.2 | **77** |
| 10 minutes without earlier wins; 201 MB | Before | 262 | 0 | 0 | 1.1 | 2.2 |
| | Both | 204 | 0 | 0 | 2.4 | 2.2 |

The costs: the scan decodes and filters what it used to copy, which takes 1 to 6 s more of one core, divided among up to four sources. The files of tallies are 8% larger, and up to 35% where each
flush has a single new event. The remaining loads are tallies with wins on both sides that may have reached their threshold.

### Real replicas

The example in `measure_repair.py --help`, with `--cores-per-replica 1 --query-rate 10000`, is a 1/16 model of an aged store with a limit of 3 GiB and a cut of 10 minutes. It ran on eight idle cores,
in the order now, 0.5.0, 0.5.0, now. The builds differ in other changes too.

| Build | Larger delta, MB | Loads of six replicas | Downloaded, s | Converged, s | CPU of a replica, s | Refused and retried before the cut |
|---|---|---|---|---|---|---|
| 0.5.0 | 33; 38 | 163,000; 195,000 | 0.8 in the first | 2.2; 2.4 | 1.7; 2.0 | 139,000; 79,000 |
| Now | 20; 20 | 7,400; 10,200 | 0.7 in the first | 1.3; 1.4 | 0.9; 1.1 | 751,000; 10.6 million |

After 0.2 s of detection, the times scale by 16: about 18 s instead of 33, with one core where a real machine has two. **The target of 8 s is missed.**

The last column is a cost. The ageing sends 600,000 wins a second, about 100 times the scaled peak, and eviction kept up with it less well: the second run reached 80% of its limit, and took 13 s longer.
The likely cause is that a flush now sorts the stamps of each tally. That was not profiled. No update was refused during a cut or a heal.

## Acknowledgements during a heal

Two regions of three replicas, with one core each, showed the stall on one machine. Two causes were found by reading:

- A scan for another region took about three quarters of the engine, and joins got the rest. An origin appends at most 1 MiB ahead of its joins, so its clients waited. At an origin with waiting joins, a scan or an installation now takes one step in 4 ms.
- The batches that arrive during a delta are applied at its end. Unlike a replay, that backlog counted against the same window. A delta now starts the replay period too.

`measure_repair.py heal --regions 2 --cores-per-replica 1 --keys 15000000 --rate 1400000 --query-rate 100000 --fault-s 42 --recovery-s 9 --region-weights us-east=4 --timeline`, on eight otherwise idle cores:

| Build | Acknowledgement p99 in the worst second, ms | Refused | Last installation, s | All current, s |
|---|---|---|---|---|
| 0.5.0, after a cut of 45 s | 360 for wins; a miss for statistics | 75,769 | 2.5 | 3.1 |
| 0.5.0 | 311 | 0 | 3.5 | 5.6 |
| Now, two runs around that one | 238; 197 | 0 | 3.2; 3.4 | 4.4; 4.6 |

In the last run, the phases ended at these times after the heal, for half of the replicas and for the last: offer 0.2 and 0.2 s, scan 0.5 and 1.9, download 0.7 and 1.9, installation 2.9 and 3.4.
The last were those whose sources carry four fifths of the load.

The two changes were not measured separately, and the builds differ in other changes too.

## The relapse after 33 s

A replica that has had bulk sections queued for 30 s stops applying until the queue is empty, so that it can write a checkpoint. A machine with little spare time needs longer than that to join the backlog of a heal.
It then stops its urgent sections too, for as long as the rest of the backlog takes. The simulator shows it with engines that are 93% busy, in `tools/simulator/tests/slow_heal.rs`:

| Seconds after the heal | 2 to 28 | 29 and 30 | 31 to 33 | Refused | Bulk joined after |
|---|---|---|---|---|---|
| Threshold p99 before, ms | 490 to 660 | 2,400 | Misses | 128,600 | 38 s |
| With 120 s for a queue that shrinks | The same | 680 | 630 | 0 | 48 s |

The same run shows why replicas stay behind: a backlog drains only in the spare time, and a replica is not routable meanwhile. On the 200 machines the slowest had lost 43 to 47% of their CPU
to the host. That this was the cause there is an inference from the timing.

## Deltas within a region

A member that was stopped or starved gets a delta from its own region, and its regions are paused meanwhile.

| Change | Before | After |
|---|---|---|
| Masks also while a member is absent, not only in a partition. `absent_member_downloads_old_events` has 4.0 MB of earlier events. | 4.28 MB | 0.28 to 0.32 MB |
| Installing during the download. `measure_repair.py pause --keys 15000000 --rate 1000000 --fault-s 15`, with a threshold of 32 MiB: from the last chunk to the adoption | 0.31, 0.32 and 0.34 s | 0.21 s, in one run |

- The tracking costs 8 bytes and one more cache line for each changed tally. It used to run for 30 s after every start, where it took 11% of the engine under a load of wins alone. It now outlasts an absence by three times its length at most.
- The mark is now prefetched, and a scan builds the selected events with one allocation. Neither was measured alone.
- Early keys make tokens cover the source's position. If the source then crashed during a cut, sessions would wait for that cut. So a second member must have the position: a secondary source, or one whose gossip says so.
  With gossip alone, the evidence came too late in one run of two. The model `early_installation` has this rule. The simulator checks it, with the mutation `install_local_delta_without_substitute_source`.
- The scan is the longer phase: 0.3 to 0.85 s for 35 MB, at its paced rate.

## Where the time of a heal goes

One profiled run of the aged model at 1/8 scale, before those changes, on one core for each replica. The memory was at its limit, and the generator's final reads overlapped the installation.

| Phase | Half; last, s after the heal | Largest shares of all CPU time |
|---|---|---|
| Offer | 0.19; 0.20 | |
| Scan and download of 27 and 57 MB | 0.74; 1.01 | Engines 35%, reading cold files 18%, peer threads 14%, the proxy 14% |
| Installation | 1.59; 2.34 | Engines 44%, eviction 17%, worker threads 15%, cold reads 11% |
| Equal digests | 9.0 | Reading and hashing cold tallies 52%, engines 25% |

That scales to about 17 s on one core. No function has over 5% of any phase, so no single change of the joins would halve one.

## What stands in the way of 8 s

- **Eviction during the installation.** If the delta does not fit between 75% and 88% of the memory limit, each evicted tally reads and rewrites its whole record: 29 s against 3. Only records that append would remove that.
- **The installation of another region's delta still follows its download.** Keys that are installed earlier must be covered by tokens, so a second cut would strand every session, and the delta must be synced before an answer rests on it.
  Files that are attached at the end avoid both, but every stub's total and every trigger must still see its key, which is the work of the installation.
  On 200 machines the receivers had no idle time during the download, so an overlap would gain little there.
- **Adopting the urgent keys first** was considered, and not built. Queries of statistics would get `LAGGING` until the counters are installed, and with two free cores the tallies take longer than all the rest.
- **Machines.** None of this has run on more than one.

## Digests

A digest still costs what is stored in memory, and one read for each cold tally with later events. None of these was built:

| Option | Why not |
|---|---|
| Sums by range of hashes or of entries, computed again when a range changes | By estimate, 5% of the tallies change in 10 s of the peak, which invalidates over half of all ranges of 16 keys. Only a nearly idle store would gain. |
| Subtracting a key's old hash at its first change | Exact, but it moves the cost into the joins and the heal, and a stub would need its record for that. |
| A hash that is a sum over events | A later event may repeat a cold one, and only the record shows that. |

So a digest in 1 s after a load needs another definition of a tally's digest, or a read at each update of a stub.

## Wrong guesses

- I expected the stamps of records to be nearly enough. With room in memory they left 414 MB: the tallies that queries had loaded, and the events that wait in memory until they are worth a flush.
- The simulator at the full rate, with 27 replicas, showed no relapse, because its engines were only 82% busy. With higher costs it took 45 GB of memory. A twentieth of the rate, with costlier joins, runs in seconds.

## One load path

A checkpoint, a restored backup and a saved delta now load through `ReplicatedState::load_chunk`. A move stays apart until `Keyspace::join_payloads`, because its keys are updates that every replica must log.
