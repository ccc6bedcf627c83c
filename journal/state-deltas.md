# State deltas

**Problem.** A replica that has missed minutes of updates must catch up at the cost of the keys changed. Counter columns
are not a lattice between arbitrary states, so they can be taken only from a snapshot that dominates.

## Download first, or install while downloading

Installing as chunks arrive would save the shorter of the two phases, 2 to 4 s. Neither way to do it was built at first; the second [was later](#shares-and-installation-during-the-download).

- **Everything.** Once one column is raised without its dots, the region cannot resume replay. If the source dies, the
  receiver needs a new source that dominates the dead one, which may not exist.
- **Only the keyspaces without counters.** Those joins are safe in any order. But session tokens must then cover the
  source's frontier, so if the link fails again during the download, every session at that replica gets `LAGGING` until the
  next heal. Feeds and backups would have to wait too, because an imported key can arrive without its acknowledgement.

## Replay or delta

Three local replicas at 2 million updates/s with Zipf keys, which is about 19 MB/s. One is paused, and the time runs from
its resumption until it accepts updates and lags by under 500 ms, while the load continues. One run each, on 10 cores of a
machine whose load varied between 16 and 45 on 32 cores, so differences under 30% mean little.

```sh
benchmarks/measure_repair.py pause --directory sweep --keys $KEYS --rate 2000000 --fault-s 1 2 4 8 16 --recovery-s 12 \
    --set=settings.replication.{cache_bytes_per_region=1000000000,inbox_bytes=2000000000} \
    --set=settings.replication.state_delta_threshold_bytes=$THRESHOLD # 2000000000 for replay, 12000000 for deltas
```

| Pause | Backlog | 3 million keys: replay | Delta | 30 million keys: replay | Delta |
|---|---|---|---|---|---|
| 1 s | 19 MB | 0.2 s | None was requested | 0.2 s | None was requested |
| 2 s | 38 MB | 0.6 s | 0.6 s, 14 MB | 0.3 s | 4.6 s, two of 26 MB |
| 4 s | 76 MB | 1.0 s | 0.7 s, 20 MB | 1.4 s | 5.7 s, two of 34 MB |
| 8 s | 152 MB | 1.7 s | 1.3 s, 31 MB | 2.1 s | 2.3 s, 58 MB |
| 16 s | 304 MB | 3.5 s | 1.1 s, 45 MB | 6.3 s | 5.2 s, two of 59 MB |

Replay grows with the backlog. A delta has a floor, the scan of every key, so the two meet at about 40 MB for 3 million
keys, and between 150 and 300 MB for 30 million. **The switch is 7 bytes for each key, and at least 64 MiB, shared by the
regions.** It leans toward replay, because a delta also loads its source and stops the receiver's updates.

- The earlier switch, 64 MiB per region, was too low for one region with 30 million keys, and too high for five with
  1 million: on 15 machines a cut of 90 s was still replayed, in 9.6 s.
- A switch below what arrives during one delta chains them. That caused each second delta in the table.
- A failure group that was paused for 7 s is at the switch or below it, so a delta cannot help it. In the simulator, which
  charges no CPU, 7 of 21 replicas have fetched such a backlog after 0.4 s, almost all of it within their region. What
  remains on real machines is the join of 14 million updates in the time that the load leaves.

A gap also needs a delta when nobody has its entries. On 27 replicas, three took a delta from 205 ms away for a backlog of
1.5 s, right after two restarted replicas had skipped those batches, and a seal took 3.5 s. The logs do not show the
replies, but one report of an eviction was enough to cause that. Now every reachable holder must report one, or 1.9 s must
pass after the first. That run was not repeated.

**After a restart, a source had no epochs older than its checkpoint**, so a requester that was behind that checkpoint got
every key. On 27 replicas that all lost power during a partition, 50 KB of differences became deltas of 22.6 MB, and the heal
took 12.4 s at 1% loss. A log below 64 MiB is now kept while another region is unreachable, so such a backlog is replayed; a
scripted test shows that, and the run was not repeated. A backlog above the switch cost the whole store after a
restart, until checkpoints got [stamps](#stamps-in-checkpoints).

## Compression

LZ4 shrank a delta of the benchmark's keys by 9%. In a whole store some chunks shrink more, for 27% in all, and compressing
only those is a fifth of the scan. A chunk that did not shrink by a quarter turned it off for the next 31, until [packing](delta-encoding.md#packed-chunks) replaced it. Batches use
none: front-coded names and dot runs already give 9.3 bytes an update.

## Roofline of a heal

| Step | Limit | What sets it |
|---|---|---|
| Notice | Up to 0.4 s, and 1.5 round trips to the nearest region | The next connection attempt, and the first gossip |
| Request | 1.5 round trips | A new connection to the source |
| Scan | 0.7 s for all 30 million keys on a quiet core | The offer and the requests for chunks overlap with it |
| Transfer | 2.4 s for 360 MB | Each replica sends and receives all of it, at about 150 MB/s a core. 40 connections at 3 to 11 MB/s are no lower limit. It overlaps with the scan. |
| Install | 100 to 240 ns a key on the 200 machines: 1.3 to 3.4 s for a cut of 60 s | In series with the rest |

With every key changed, that is about 7 s on a median machine and 11 s on the slowest, by arithmetic.

## Changes to the heal

| Change | Evidence |
|---|---|
| Gossip goes to unreachable relays too, instead of following a probe | 200 machines: the last replica requested after 1.8 s, instead of 2.5 s |
| The source offers its snapshot to the requester's whole region | 200 machines: 5 snapshots instead of 35, and no second delta |
| The whole window is requested at once, and one `End` answers all indexes past the end | One round trip, by count. Not measured alone. |
| Batches after the snapshot are fetched during the download | Not measured alone |
| An epoch is sampled right after an installation, so a second delta omits the keys of the first | Not measured |
| Regions that need different sources download concurrently | Simulator, five regions cut from each other: under 1 s, against 1.14 s with one request at a time. **No gain** on 15 local processes: 1.2 s either way with small settings, and 6.0 s against 5.3 s with 6 million keys, where they were short of CPU and the earlier code mostly replayed. |
| A source scans before it installs its own delta | 200 machines, before: 8.2 s for 2,871 chunks, during 3 s of which it also installed |
| Slow members own no stripe, and the last twelfth of the chunks is hedged | 200 machines, before: the region waited 2.7 s after the scan, most likely for an owner with 56% steal. Simulator, one stalled owner: under 0.8 s instead of 1.18 s. |
| A source delegates to a fitter member; a local source is among the fittest | Not measured |
| No checkpoint follows an installation | 200 machines, before: all replicas wrote one at once, during the scans for their digests |

Together with the faster scan and installation of the store, on local processes:

| Scenario of `benchmarks/measure_repair.py` | `8c288d4` | After |
|---|---|---|
| `heal`: 2 regions of 3, 30 million keys, 15 million changed on each side | 8.6 s | 4.3 to 5.6 s in three runs |
| `heal`: 2 regions of 14, 2 million keys | 4.8 s | 2.3 s |
| `empty`: 30 million keys at 2 million updates/s, serving after | 13 s, by its log | 7.8 and 11.1 s |
| The same, accepting updates after | 16.4 s | 9.3 and 14.2 s |

An empty replica spent 9 s installing, and then took a second delta, because the backlog of the first exceeded
64 MiB. It also chose its source at random, and a source that was falling behind scanned for one step in 3 ms. On 200
machines, with joins up to four times slower, these are the likely causes of its 55 s; that run was not traced.

## Runs on 200 machines

30 million keys, one region cut off for 60 s at 2 million updates/s. One run each.

| Version | Snapshots taken | Last replica current after |
|---|---|---|
| First | 31 | 32 s |
| The request lists retired streams; sources yield to their joins; ticks adapt | 80 | 46 s |
| A remote snapshot is shared for 10 s, and its base is 2 s older | 35 | 30 s; about 180 replicas after 10 s |
| The first six changes above | 5 | 16 s, and 13 s after the last update; the other regions after 8 s |

- In the first run, the cut-off region sent *every* key. It had not seen the others retire some closed streams, so it took
  their absence from the request as ignorance of them, and fell back to a base from before they were opened.
- I expected the fix to halve the time. It got worse. Replicas notice a heal over 3 to 4 s, and were cut at slightly
  different frontiers, so they could not share a snapshot. Each source ran three scans at once and declined the rest.
- With sharing fixed, half of the cut-off region took a second delta of the same size. Each lacked a second of batches
  after the snapshot, asked its peers, and they had skipped those batches too. That looked like an eviction.
  Since `060a433`, evictions outside a stream's region count only after 1.5 s.
- An empty replica once chose a source in another region, 65 ms after it started and before its peers had answered, and
  needed 43 s to download from a source that I had throttled whenever it had any batch to apply.

## On 200 machines

| Cut at peak | Before | After |
|---|---|---|
| 60 s, updates stop at the heal | 30 s; about 16 s with overlapped steps | 10.4 s, once a source scans before it installs and slow machines own no stripe |
| 77 s with uniform keys, 377 MB | Not measured | 13.4 s |
| 10 minutes, 814 MB, updates continue | Not measured | Never, in 9 minutes |

## One delta after another

The logs of the last row showed five causes. My first reading, that the region was simply short of CPU, was wrong: its
replicas had 10 to 20% idle time, and replay runs at four times the peak.

| Cause | Evidence | Change |
|---|---|---|
| The switch counted batches that were already in the inbox, and for each region alone | The other 160 replicas had installed their delta, and had every later batch queued. The cluster made 500 requests in 30 s. Each loaded a source, which then lagged and made its own. | Only missing batches count toward a region's share. A queued backlog is replayed up to twice the whole switch. |
| The second delta was as large as the first, 10,836 chunks against 12,372 | Its source had meanwhile installed the requester's own keys, which stamped them as changed. | For a minute, the size of the last delta is the estimate for the next. |
| An offer to a region paused every member that was 1.4 s behind | By reading | Queued batches do not count there either. |
| A full inbox dropped each fetched batch, and the fetch was repeated | 30,000 batches a second, for a minute | A paused region is not fetched without room. It may use the room for batches in order, 900 MB instead of 512. |
| The source scanned in the time that its joins left | 30 to 40 s | A scan for another region gets about three quarters of the engine. |

Not built then:

- **Shedding in every region** while one repairs. It would refuse updates that healthy regions can take, and was not needed.
- **A scan divided among sources.** Counters and dots must come from one snapshot, and tokens must cover all of them.
- **A stamp for installed keys**, to leave them out of the next delta. It needs the key's earlier stamp as well.
- **Epochs in the checkpoint.** After a power loss of every replica, a region is behind the others' checkpoints by up to the
  checkpoint interval, so two sections, before and after a partition, would not help. It would take a stamp for each key.

On 15 two-core machines in five regions, with 30 million keys and 2 million updates/s, a region was cut off for 550 s and
the load continued. Every replica took one delta, of 658 MB in that region: scanned in 15 s, installed in 23 to 25 s, and
replayed in 10 s. Latencies were normal after 53 s, and 7 million updates were shed meanwhile. The changes were not measured
one by one.

With those of the next sections and the faster store, the run on 200 machines was repeated: five snapshots, and exactly one delta
at each replica. The large one was scanned in 9.5 s, and installed 20 to 38 s after the heal.

## Short partitions of a large region

On 200 machines, a cut of 6 s disturbed the cluster for 14 s, and 3 million updates were refused. Its backlog was just under the
switch, so it was fetched. Every member of a relay row counts as a relay, and the others cross too after a second without progress.
The traffic into each region amounts to about 70 copies of the backlog, and replicas of the cut-off region sent 80 to 100 MB/s.

Making fetches cross once would lengthen the timeouts on which failover depends. Instead, a backlog that a whole large region
lacks gets a delta at a quarter of the switch. In the simulator, with 40 replicas and a backlog of about 0.35 MB, 0.5 to 3.3 MB crossed by
fetch in four runs, and 1.1 to 1.3 MB by delta, offers included. That was not run on machines, and cuts under 2 s are still fetched.

## Page faults

The profile of that heal had the kernel's page allocation on top: a third of the source's busy time, and a quarter of a receiver's. These
guests report free memory to their host, and the first write to it then runs at 220 MB/s, or 330 MB/s with huge pages. I first
measured 2,000 MB/s for huge pages, and nearly moved the heap to them, but that test had reused the memory of the one before it.

A partition announces its repair, so the heap is now faulted in while it lasts (`delta/forecast.rs`, and the purge thread). On
local processes, a receiver's threads then faulted in under 2 MB during its download and installation of 94 MB.

## Lost chunks and offers

The heal of 19 s on 27 replicas, after a power loss of all during a partition, abandoned two deltas in turn. The logs show a broken
connection and no reason. The times fit a source that released its snapshot 3 s after the last request, while a receiver waited
for its other stripes. Snapshots and stripes are now kept for 10 s, and the reason is logged. Three repetitions then took 7.7 to 12.1 s from the heal, and
at most 8.3 s from the last update.

On the 15 machines, four replicas timed out on their offer, most likely because it was queued behind their stripe. Moving it
to the control connection was worse: half of six local replicas lost it with a connection attempt from before the heal, and
they took 3.8 s instead of 1.7. It is now sent on both.

## Socket buffers

With the faster installation, a region of three waited for its three connections: 71 MB took 7.4 s over 260 ms. `ss` showed
new connections limited by the receive window for a second, after which BBR had settled on 6 MB/s. One connection, 24 MB, 260 ms
and 0.1% loss, once each:

| Variant | Default buffers | 4 MiB at both ends |
|---|---|---|
| BBR, delayed acknowledgements | 3.9 and 3.8 s | 2.0 s |
| BBR, immediate acknowledgements | 4.1 and 3.8 s | 2.2 and 2.3 s |
| CUBIC | 3.7 s | 1.9 s |

With those buffers, 147 MB reached the same region in 4.3 s. A size that is set no longer grows, so it is set only where the
system grants all of it.

## Stamps in checkpoints

A checkpoint now has the epoch history, at most 128 frontiers, and one byte for each record: the number of samples before its
last change. A new store starts at epoch 256, so that the byte is itself an epoch and loading needs no mapping. In the simulator,
a source that restarted twice sends less than 1.25 times the delta of one that did not. The cost to checkpoints and to start-up was
not measured, nor was a restart on machines.

Records no longer arrive in the order of their epochs. The feeds assumed that in two places, which now take a maximum.

## A traced heal

92 two-core machines: 40 in the region that was cut off, and 13 in each other one. 30 million keys at peak load, cuts of 58 s, and
a delta of 164 to 168 MB into the large region. One run each, on the same machines, whose speeds differ twofold. Lifting the
partition took up to 1.9 s, so times run from the first request for a delta.

| Version | Scan | Sent by the source | Last download | Median installed | Last installed | Other regions, median |
|---|---|---|---|---|---|---|
| A. Before | 3.5 s | 305 MB | 4.1 s | 6.0 s | 6.7 s | 3.5 to 4.1 s |
| B. Keepalives, groups of 4 chunks, 1 MiB TLS buffer, no window | 3.7 s | 378 MB | 4.8 s | 6.9 s | 8.3 s | 4.1 to 4.8 s |
| C. The window again; agreed owners without sources; two threads | 0.9 s | 196 MB | 4.6 s | 5.8 s | 6.6 s | 3.3 to 4.9 s |
| D. The threads get 5 and 3 chunks instead of 3 each (**chosen**) | 2.6 s | Not traced | 4.4 s | 5.6 s | 7.0 s | 2.8 to 4.4 s |

**These runs show no gain for the last replica of the large region.** They are also not quite comparable: C and D have the
broadcast through two hubs, the load ended about a second later in B and D than in A, and in C the source got its request 1.3 s late, after the load had ended.

| Change | Gain by itself |
|---|---|
| Keepalives | From the snapshot to the median member's offer: 0.4 to 0.8 s in A, and 0.06 to 0.15 s in D. In B a delegate served, whose connections were cold, so delegates are now predictable. |
| The offer names the owners | The source sends 1.2 times the delta instead of 1.8. Members had rated their peers differently, and each of their choices fetched the chunk. |
| No window | Worse, or no better. Dropped. |
| Sources own no stripe, and download after their scan | Not measured alone. |
| Groups of chunks, and the TLS buffer | Not measured alone. By count, 5 packets instead of 8. |
| Two threads, and no running checkpoint | Median installation 1.9 and 2.2 s in A and B, and 1.8 and 2.0 s in C and D: **within the noise**. I had expected 35%. The two virtual cores may share a physical one, which was not checked. |

With uniform keys and a cut of 77 s, version D with few origins moved 352 MB. The scan took 4.7 s, the last download ended after
6.9 s, and the last installation after 12.2 s, which was 10.9 s after the last update. 482,000 updates were refused. **G2 is still missed
there.** A cut of 5 minutes was not measured: its generators had not started when the partition began.

What the traces leave:

- Receivers have 0 to 12% idle time while they download, about half of the rest in the virtual network or stolen, and the
  installation follows in series. Both need fewer bytes and keys; overlapping them could now gain little on these machines.
- A scan takes 0.5 to 0.9 s on an idle source, and up to four times that beside the load. A source whose request arrives after
  its own offer has begun to download, and is the slowest.
- In A, one replica outside the large region had 40% steal and took 10.7 s to install 81 MB, most likely behind its backlog of joins.
- The heap is still being faulted in for a second after the heal, which took a quarter of a core-second at two sampled receivers.

## Shares, and installation during the download

**Problem.** On 200 machines, a cut of 58 s took 9.1 s to heal. One source scanned everything, and the installation followed the download.

**The second source.** One region's delegate was slow, and already downloading the opposite delta. Its offer reached 5 of 40 members
within their timeout. The others resumed and asked again, and three further seconds and two more snapshots followed. Members now pass an offer on.

| Option | Outcome |
|---|---|
| Install counters early too | Not built. After a failure, replay would have to skip increments up to the snapshot, and checkpoints would have to record that. |
| Counters first, the rest afterwards | Not sound for the same reason: the positions need all keys. |
| Install the other keys at once | Only at a starting replica. A second cut would strand every session. |
| Install them once the owners hold all chunks (**chosen**) | It needs the crossing to end well before the distribution, hence several sources. In a region of three, both end together, and nothing overlaps. |
| Divide the scan by keyspace | One keyspace is 40% of a long delta. |
| Divide it by a hash of the name (**chosen**) | Each assistant walks every entry, but encodes a quarter. One large value still goes to one assistant. |
| Sources push the first window | Not built. It saves one round trip, but a connection attempt from before the heal discards its queue. |
| A returning failure group shares one snapshot | Not built. Its members load for different times, and their checkpoints differ by minutes. |

A key must not precede the acknowledgement that was committed with it, even if the transfer then fails and the replica checkpoints or
becomes a source. Holding feeds back cannot ensure that, so each share starts with its acknowledgements.

### Local measurements

`benchmarks/measure_repair.py`, two cores for each replica, on a machine whose load was 60 to 140 on 32 cores. **Differences under 30% mean
little.** Each step was switched off alone in one build. The variants ran one after another, not alternately. "Before" and the `heal` column were
built without link-time optimization, so "Before" is comparable only in that column. The local network costs far less than that of the 200 machines.

| Variant | `heal`: 2 regions of 3, 20 million keys, 25 s at 1.5 million/s | `empty`: 30 million keys at 1 million/s, serving after |
|---|---|---|
| Before | 2.5, 2.6, 2.7 s; 54 MB | 16.8, 12.4 s |
| All steps | 2.7, 1.8, 1.9 s; 35 MB | 13.2, 11.1 s |
| No packing | 2.4, 2.5, 2.5 s | Not used within a region |
| No assistants | 2.0, 1.8, 2.3 s | 11.5, 12.1 s. With three replicas there is at most one. |
| No early installation | 3.0, 1.7, 1.9 s | 18.4, 13.5 s |
| No second thread | 2.5, 2.6, 1.7 s | 13.0, 10.9 s |

A restarted failure group of 3 among 9 replicas, with 10 million keys, caught up 2.5 to 3.8 s after its requests, against about 5 s before. Threshold answers
had a p99 of 28 ms, and nothing was refused. Two of the three used one source, since only two learners were fit. The delta is as large as before,
and LZ4 no longer takes a quarter off a whole store. A smaller one needs younger checkpoints.

With the load continuing after a cut of 60 s, all were current after 5.2 s instead of 6.0, and the acknowledgement p99 was 42 ms instead of 987. One run each.

### On 200 machines

One run with a cut of 60 s, with shares and early installation, but without packing. Times are from the end of the updates, 0.3 s before the
heal had reached every machine.

| Receiving region | Delta | Offer | Scans ended | Downloaded, median | Installed, median and last |
|---|---|---|---|---|---|
| The one that was cut off | 205 MB | 0.5 s | 0.9 s, against 1.7 s of scanning before | 3.7 s | 4.7 and 6.0 s |
| The first of the others | 77 MB | 0.5 s | 0.7 s | 2.3 s | 2.8 and 3.1 s |
| The other three | About 80 MB | 0.8 to 1.0 s | 1.0 to 2.2 s | 4.0 to 4.2 s | 4.6 to 5.0 s |

- The last three were idle for 1.5 s. Each finished just before its slowest assistant finished its own download, for which that assistant also owned a
  stripe. Half of the cut-off region were sources. It now has one assistant for each receiver, and none owns a stripe. That was not measured.
- The cut-off region was saturated for 3 s, at about 17 ns of CPU for each byte received and relayed. I had expected more from the overlap: it
  installed 30 to 90 MB early, but there was no idle time to use. The last three machines lost 1.2 to 1.5 s each to steal.
- **The second thread stays**, although it gains nothing on a loaded machine. In the otherwise idle regions, installation used about 1.15 cores, which fits
  the share of counters in its work. By that rate it saves 0.3 s after a minute, and 0.5 s after ten. This is an inference, not a comparison.

In a later run, a failure group of 14 returned at peak. Eight had no checkpoint, took 434 MB each, and served 14 to 23 s after their requests. The others
took 136 to 192 MB in 5 to 9 s. The paced scans took 11 to 17 s for a whole store, because they took one step in each turn, and turns were longer than the
interval. A turn now takes the steps that are due, which should give about 8 s. That was not measured on machines.

### Roofline

That run fits 1.3 s, plus 17 ns for each transferred byte and 10 ns for each unpacked byte, on 1.7 cores. The slowest machine needs 1.4 times that CPU time.

| Cut | Unpacked and packed | Median machine | Slowest machine | Target |
|---|---|---|---|---|
| 1 minute | 205 and 130 MB | 3.8 s | 4.8 s | 5 s |
| Every key changed | 360 and 230 MB | 5.7 s | 7.5 s | 8 s |
| 5 minutes, interpolated | 470 and 310 MB | 7.2 s | 9.5 s | 8 s |
| 10 minutes | 671 and 460 MB | 9.8 s | 13.3 s | 10 s |

These are predictions. Half of the last row is event hashes, which do not compress. An empty replica is bound by its insertions, 5.3 s of one core.
A restart of every replica starts with the same insertions from its checkpoint, on one thread, and was not measured.
