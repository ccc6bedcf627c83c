# Release 0.5.0 with real packets

Every earlier figure came from a virtual network with a 60,000-byte MTU and BBR, or from the local proxy, which delays a TCP stream and has no packets.
Both hide most of the cost of loss. `benchmarks/measure_network.py` therefore gives each region a network namespace, and forwards IP packets between them in user space.
These are its first results, on `02290438`. No acknowledged update was lost, and no answer was wrong. **The largest cliffs were in the transport between regions.**

**Method.** 3 to 15 replicas shared five cores of a busy machine, without TLS, at mostly 100,000 to 425,000 updates/s.
Each region had a network namespace, kernel TCP, a 1,500-byte MTU and round trips of 80 to 160 ms. Data was on tmpfs, with simulated syncs.
Runs lasted 6 to 45 s. Figures are p99 in ms; "prize" is the threshold excess, and a miss is a refusal or over 10 s.
Causes come from reading code, unless a control is named.

## Cliffs

| # | Condition (runs) | Prize | Seal | Scenario |
|---|---|---|---|---|
| 1 | Link has 94% of its traffic (3) | 20 → 3,900–7,300; **210–330×** | 120 → 6,300 or misses | `narrow-link` |
| | Link has 120%, and is disturbed (2) | 13–25% missed; **no recovery in 40 s** | 70–83% missed | |
| 2 | CUBIC, no loss (3) | 20–27 → 620–680; **about 28×** | 200 → 900–1,015 | `loss` |
| | CUBIC, 0.1% loss, 30 s (2) | 4,500–4,800, and growing | Misses | |
| | BBR, 0.1% loss (3) | 126–164; 29 with MTU 60,000 (1) | 335–456 | |
| 3 | One of three links is cut (3) | 30 → 1,000–1,260; **33–47×** | 220 → 2,500–3,500 | `cut-link` |
| 4 | Redelivery, 150,000 in flight (3) | Other clients: 6–8% missed | 14–46% missed | `redelivery` |
| 5 | 500,000 scores/s with live standings (3) | 12 → 112–237; **10–20×** | 21 → 204–407 | `standings` |
| 6 | An origin without clients pauses, or its disk stalls, for 50–300 ms (2) | Unchanged | 73 → 298–319; **4×** | `slow-origin` |

### 1. Congestion collapse

The link carried 17 Mbit/s. One copy needs 8.5; wins and results alone used 3.3, and then had a prize p99 of 20–64 ms on the limited link.
After a cut of 1 s, a link of 150% took 14 s to recover, and one of 200% took 3 s. At 120%, both collapses began before the planned cut; a third run held for 12 s.

- "Urgent first" does not cover the network: both sections share one payload, sequence number and FIFO connection (`store/src/codec/sections.rs`).
- Both hubs always send everything. No window covers the hop between regions (`broadcast/send_window.rs`), so statistics are not shed for it.
- Late entries are fetched again over that link (`fetch/mod.rs`). Bytes for each update rose by 25–50%.
- Mirrors close local origins whose global watermark trails (`close/closer.rs`): about 50 closes and 37,000 `not_admitted` refusals in 45 s.

**Proposed then.** Give urgent and bulk updates separate streams, so that watermarks and seals depend only on urgent ones. Use one
sender-paced scheduler for each pair of regions: urgent, then bulk, then repair. Send bulk once. When it lags, shed it or send coalesced deltas.

### 2. Ordinary TCP

The published runs used MTU 60,000 and BBR. A replica silently keeps CUBIC where BBR is not allowed.
`peer/sender.rs` changes connections every 5.3 s for BBR's sake, and CUBIC then restarts slow start each time.
Control: `tcp_slow_start_after_idle=0` gives 19–24 ms. With loss, CUBIC's window still falls below a region's peak traffic, and cliff 1 follows.
Under BBR, one lost packet of statistics blocks the prizes behind it, and both copies are often blocked.

**Proposed then.** At once: rotate only under BBR, and raise an alarm without it. Then send the small urgent stream as paced datagrams with
redundancy, which should approach the 20 ms without loss. Benchmark with MTU 1,500.

### 3. No route through a third region

The detour is 20 ms longer, which allows about 50 ms for prizes and 260 for seals. Hubs only send directly (`select_routes` in `broadcast/mod.rs`).
Entries instead arrive through gossip and fetches, with `RELAY_TIMEOUT` of 1 s, for the whole cut.

**Proposed then.** Gossip link health, and push frames through a third region's relay while a link is cut or congested.

### 4. No isolation between clients

Every redelivered win is logged, broadcast and joined again (`updates/repetitions.rs`); link traffic rose ninefold or more.
Duplicates count as urgent, and `updates/shedding.rs` refuses all clients alike. Other clients had 3,500 to 7,400 wins and results fail after retries.
The other region refused updates too. With 3,000 in flight, the same consumer was nearly harmless. Recovery was immediate.

**Proposed then.** Queue fairly by token or connection, and stop reading the heaviest sender instead of refusing everyone.
Acknowledge a duplicate without logging it once its original is confirmed on two disks, as for increments.

### 5. Live standings run on the engine thread

One leaderboard of a million members carries 500,000/s without standings (prize 36–41 ms), 190,000 with `progress_top`, and 150,000 with `progress_above` too.
Each score updates a B-tree during the join (`lattice/src/score_index.rs`). Turns are limited by bytes and not by time (`state/sections.rs`), so costly statistics delay prizes.

**Proposed then.** Maintain the index lazily on another thread, from coalesced changes, and limit turns by time. Plain maps show that 500,000/s is possible.

### 6. Every seal waits for every origin

Control: the same pauses of a learner change nothing. Pauses under `LAG_TIMEOUT` (300 ms) cause no close or demotion, and a watermark needs the origin's own sync.
By arithmetic, 60 origins that each stall for 0.1% of the time delay 6% of seals.

**Proposed then.** With cliff 1's separate streams, let only about two origins in a region carry sealable updates. Commit on any two of three disks, and demote by tail latency.

## No cliff

| Condition | Prize; seal |
|---|---|
| Crash and restart at 800,000/s; rolling restart at 200,000/s | 41; 77 and 46; 259, with no failed update |
| UUID, uniform or 90% new keys | 1 to 1.8× |
| Syncs of 2–10 ms, 125 MB/s, 1.5 million/s, checkpoints | 2.8× |
| 100,000 rounds in 1 s; a million prizes in 2 s (one region) | 1.3× |
| A million waiting queries; a tally at 500,000/s | 3×; 5× and 3× |
| 30,000 reads/s of standings; one origin running a quarter of the time | 5× and 3× |
| 6,000 unbatched connections | 3×; about 25 µs of CPU a command |
| 1–5% loss with jitter, BBR | 181–243; 480–638 |
| Cuts of 300 ms every 2 s | 423; 638 |
| `survives = "region"`, one region cut | 276; 961 elsewhere, with no failed update |

Surviving keyspaces share cliff 1: on 86% links, their acknowledgements took 5.8 s.
