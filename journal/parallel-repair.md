# State deltas on two cores

## Problem

On 200 two-core machines, 0.3.0 needed 17.9 s after a cut of 10 minutes at peak. One replica downloaded 526 MB for 4.6 s, and one thread then
installed them for 8.1 s. Routine eviction had since made that worse: an evicted tally is shipped with all its events.

## Reproduction

Two regions of three pinned two-core replicas, with four fifths of the load in one, produce a delta of the same size:

    benchmarks/measure_repair.py heal --directory heal --regions 2 --keys 30000000 --rate 2000000 --age-s 1200 --fault-s 600 \
        --region-weights us-east=4 --set settings.memory_limit_bytes=4294967296 --convergence-timeout-s 200

The **accelerated** cut writes the same tallies and rounds in a quarter of the time: `--fault-s 150 --mix=tally=20,slots=4,counter=56,max=18,leaderboard=2`.
The **small** runs have 40% of the keys, memory limit and duration, and take two minutes.

## Roofline

`measure_store --partition-s 600` gives the CPU time of the larger delta, 671 MB before packing, on a busy machine and without link-time optimization.

| Step | CPU time | On two cores |
|---|---|---|
| Scan and packing | 1.4 and 2.0 s | 0.7 s at each of two secondary sources |
| Transfer | | About 2 s on loopback, beside the scans. On 200 machines, 17 ns a byte make it 4.3 s. |
| Unpacking and joins | About 1.0 and 3.5 s | 2.3 s |

That is about 4.5 s on one machine.

## Result

One run of each, side by side on an otherwise idle machine of 32 cores, without TLS.

| Run | 0.3.0 | Now |
|---|---|---|
| Cut of 10 minutes: last change at any replica | 8.7 s | **5.7 s** |
| Its larger delta; download; installation | 522 MB; 2.5 s; 5.9 s | 495 MB; 1.9 s; 3.5 s |
| Equal digests confirmed after | 11.5 s | 9.4 s |
| Updates refused during the cut | 0 | **7.6%**, as `backlogged` |
| Empty replica at peak, 1.07 GB: serving; current | 20.3 s; 25.4 s | **10.4 s**; 14.2 s |
| Updates refused in that run of 118 s | 3.5 million | 5.8 million |
| Accelerated cut with a limit of 3 GiB, so that eviction cannot be deferred | Not run | **10.6 s** |

- The larger region had 1.6 million updates a second at three origins. Its refusals precede these changes: an accelerated cut had 126 million before them.
- In the last row the source had no secondary source, probably because those refusals had left its peers congested. The download took 5.8 s. Accepting
  congested peers when all are congested was not tried.
- While the empty replica was rebuilt, every second had at least 1.9 million acknowledged updates, and the worst sealed p99 was 442 ms.
- The CPU time of a heal is unchanged, at 8.7 s for each replica. **200 machines were not measured.** They took twice as long as this machine with 0.3.0, which
  suggests about 12 s now.

## Each change

| Change | Gain |
|---|---|
| A worker thread packs the chunks that the engine scans | Not isolated. With the next two rows, an accelerated cut's scans went from about 70 to 125 MB/s. |
| The worker joins any keyspace, also one with triggers. The threads get equal estimated costs, and then share the unpacking of the next turn. | Not isolated from the next row. Together, the installation above. |
| Routine eviction waits during the first 15 minutes of a partition | Small run: installation from 1.3 to 1.5 s down to 1.0 to 1.3 s, since no tally had to be loaded. Checkpoints grow meanwhile, up to the eviction threshold. |
| A source in the receiver's region takes a step every 0.3 ms, or every 2 ms while batches wait, instead of every 1 ms | Small empty replica: 10.4 s before, and 5.2 and 7.2 s after. At full size it still took 22.6 s, with one busy source. |
| With one secondary source, the source scans half of the other keys too. In a region of three, both peers serve. | Full size: 22.6 to 10.4 s. Small: 3.7, 4.7 and 10.5 s. |

In that run of 10.5 s, one source stayed backlogged for 14 s after its scan, and 25 million updates were refused. The machine was shared, and the cause is unknown.
The two other runs refused up to 1.0 and 0.5 million, and the two without the last change under 25,000.

## Not built

- **Installing before the delta is in the region.** Tokens must cover installed keys, so a second cut would strand every session. Joined values could be prepared
  aside and swapped in later, but that needs idle CPU during the transfer. In a region of three the receivers are scanning then, and on 200 machines they are relaying.
- **Fewer bytes.** By arithmetic, new event hashes, slot values, numbers and names are about 310 of 460 MB. Much of the rest is the earlier events of small
  tallies, which have no stamps to select them by.
- **Dividing one keyspace between the threads.** Tallies now bound the installation. The other core is nearly full too, with the other keyspaces and with loads.
- **Copying cold files to an empty replica.** It still installs each record, and evicts it again.

## Wrong guess

Packing had been taken for a small part of a scan. It was three fifths of it, all on the engine thread.
