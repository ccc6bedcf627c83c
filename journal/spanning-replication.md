# Replication in the spanning region

**Problem.** Release 0.3.0 could run a region whose failure groups are in five sites, and it sealed through the outage of one. But its
replication assumed that the members of a region are close. It took their round trips for overload, chose mirrors at any distance, and
sent frames through hubs and relays in third sites. Every global seal waits for the spanning streams twice, so the keyspaces that did not use
that region became 2.7 times slower too.

**Decision.** Timeouts add the measured distance to each peer, mirrors are the nearest sites, and they publish each batch themselves.
[Another entry](protocol-rules.md#the-spanning-region) has the rules.

## What each change gains

**Every figure is simulated, except in the section on real processes.** These are from five sites of three replicas, with the round trips of the
`peak` workload and 0.1% loss. Each row is one run of 6 s, or of 25 s in the last two, and includes the rows above it. Times are in ms.

```sh
cargo run --release -p latchdb-simulator --example load -- --region-size 3 --rate 5000 --probe-rate 20 --spanning [--survives-region]
```

| Variant | Ordinary seals, p50 / p99 | Spanning seals | Spanning thresholds beyond their floor | Slowest seal after the cut of any site |
|---|---|---|---|---|
| No spanning members | 269 / 298 | | | Never |
| The replication of 0.3.0 | 701 / 804 | 734 / 862 | 177 / 343 | 3,617, with refusals |
| Distances, nearest mirrors, a larger window, direct frames | 509 / 628 | 504 / 627 | 79 / 178 | 1,138, with refusals |
| Mirrors publish, each on one tree | 288 / 359 | 285 / 336 | 8 / 66 | 1,003 |
| Each on both trees, in opposite phases | 286 / 333 | 285 / 339 | 9 / 59 | |
| Batches reach the nearer mirror on two connections | 284 / 313 | 283 / 313 | 9 / 16 | 1,002 |

- **Mirrors must publish.** If only the origin does, a heartbeat takes a round trip before it leaves, and no tuning brings the cost under 10%.
- **The last two rows hide retransmissions.** Without loss, the p99 was already 312 ms. The second mirror's path is up to 60 ms longer, so it
  is a poor substitute. The second connection also lowers the p99 of acknowledgements from 48 to 12 ms beyond their floor. It costs the
  busiest member 22% more messages.
- **Redundancy costs bytes.** A mirror sends a small batch 18 times: on two trees, to five relays and four peers. Above 4 KiB, each mirror
  uses one tree, and the origin one connection.

## At the peak

With 200 replicas, 2 million updates a second, and `--cost-percent 100`. Each run took 3 or 4 s, so one lost packet can decide a p99. The
second row lacks the second connection.

| Cluster | Seals, p50 / p99 | Messages a second, mean | Network core, mean / maximum |
|---|---|---|---|
| No spanning members | 306 / 483 | 1,955 | 0.52 / 0.82 |
| Spanning members, unused | 304 / 334 | 2,659 | 0.57 / 0.87 |
| Wins and rounds survive a region | 294 / 358 | 2,744 | 0.57 / 0.92 |

In the last row, the p99 of acknowledgements is 36 ms beyond their floor, and that of threshold answers 34 ms. The busiest network core has little
slack, so give the spanning member of the most central site more than two cores.

With us-east cut off and the others carrying the whole load, nothing was refused. The sealed p99 of the first four seconds was 1,030, 760, 453
and 402 ms.

## Real processes

Twenty replicas shared three cores of a busy machine, with the same round trips, a log limit of 25 MB and caches of 2 MB. us-east was cut off for
185 s, in which one surviving spanning member logged 160 MB. No update failed, and the slowest seal took 1.22 s, against 0.58 s before the cut.
That member's resident memory rose from 94 to 128 MB in the first minute, and by 5 MB in the next two. Within 4 s of the heal, us-east was ready
and had every key, from one state delta. The slowest seal after the heal took 0.93 s, when the origins returned to their nearest mirrors.

### With real packets

Three regions of three with one spanning member each took 400,000 updates/s on eight idle cores, with TLS, 1,500-byte packets and 0.1% loss. One region had 16 of 18 shares.
In one run, the p99 was 153 ms for acknowledgements, 151 for prizes and 311 for seals, against floors of about 120 for the first two. A later build without link-time optimization had 187, 183 and 371.
Each spanning member used half a core. The stage trace puts the slowest 1% on the distance to the mirrors and back, and finds no stage on a machine above 4 ms. **One machine does not reproduce the seals of over 1 s.**
With the nearest mirror's region cut off, at 20,000 updates/s on busy cores, the worst second's seals took 1.4 s.

## Wrong guesses

- **A larger window of uncommitted batches seemed to be only a matter of time.** The detection of a rolled-back origin relies on a mirror being at
  most four batches ahead of it. A spanning origin syncs before it sends, so its mirrors are never ahead, and any window is safe.
- **Announcing the watermarks of peers seemed harmless.** The last batches of a failed site reach the others unevenly. An origin that had announced
  a regional watermark beyond its own refused updates until the `Close`. A spanning origin now does that only while it is behind on applying.
- **A mirror still judged the global watermark exactly.** That watermark stands still during an outage, and an origin announces it 20 ms short
  until it has fetched the last batches of the failed site. So a healthy stream was closed for lagging 2 s into the outage, and seals took 1.3 s once more.
- **The first test of a long outage had a log that lasted 5 s.** One rotation of the checkpoints takes that long between sites, since a round of
  queries must outlast the longest round trip. A log must last several rotations.

## Not done

- A stream is replaced before its successor is admitted, which delays its updates by two round trips. That happens about 1 s after a mirror fails,
  and again 10 s after it returns.
- The spanning members still share the download of a state delta from a remote source. Separate downloads would cross between sites as often.
