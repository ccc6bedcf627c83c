# Datagrams with parity between regions

## The problem

With 1,500-byte packets, one lost packet stops a TCP connection for a round trip, and at the peak both hubs' connections are often stopped at once.
Under CUBIC the window also falls below a region's traffic. `benchmarks/measure_network.py loss` shows both.

## The design

| Decision | Alternative | Why |
|---|---|---|
| Each QUIC connection belongs to a TCP connection, whose acceptor offers a single-use ticket. | A handshake of its own | Removals, catalog requests and resets keep one implementation. A foreign packet costs no TLS. An offer that arrives after a failed attempt proves that only UDP is blocked. Release 0.5.0 makes and gets no offer, so nothing waits for an activation. |
| Reed-Solomon parity for each block of messages | One XOR packet for every ten | At 1% loss, XOR fails for 2% of 40-packet frames and Reed-Solomon for 0.007%, with the same bytes (by arithmetic). A block closes at once, so only the copy of a one-packet block needs a timer. Parity rises with the measured random loss. |
| The sender repeats what parity cannot restore. | Leave it to fetches | A fetch waits for a grace period, and then uses TCP. |
| Broadcast is delivered as it arrives, and the control lane in order. | Control on TCP | The commits of spanning members and forwarded updates use the control lane, and late probes move relays. |
| A window that follows the queueing delay, with three priorities | A fixed window | A fixed window has no answer to a narrow link. Senders on different machines see the same queue, so they need no messages to yield to each other. |
| Repair stays on TCP under BBR until the site is congested. | Always QUIC | A heal needs over 100 MB/s, and a delay of 10 ms can also mean a busy CPU. |
| A cluster without TLS derives a certificate from its genesis hash. | A verifier that accepts anything | No code path skips verification. |
| A hub marks its frame to a third region, whose relay passes it on. | A separate frame | A detour to a region that is dark costs nothing. |

## Results

One machine, with TLS, 1,500-byte packets and 425,000 updates/s over 160 ms. The figures are p99 in ms, from one run of 6 to 8 s each, while other work used the machine's other cores.

| Prize; seal | No loss | 0.1% | 1% | 5% | Cores of the peer threads |
|---|---|---|---|---|---|
| TCP, BBR (0.5.0) | 23; 200 | 105; 327 | 175; 469 | 374; 910 | 1.21 |
| QUIC, CUBIC | 22; 210 | 27; 212 | 23; 208 | 31; 218 | 1.47 |
| QUIC, BBR | 34; 222 | 38; 229 | 34; 224 | 165; 372 | 1.55 |
| QUIC, CUBIC, again | 32; 220 | 26; 208 | 26; 213 | 25; 217 | 1.54 |
| QUIC, BBR, final | 24; 208 | | 23; 207 | 25; 209 | |

The cores are the sum of six replicas, so QUIC costs each about 0.05. An idle replica's peer thread used 46 ms/s against 12, on a busy machine, because a probe now has a copy and feedback.
The last three runs had socket buffers of 212,992 bytes, which is Linux's default limit.

| Condition | Prize; seal without it | With it |
|---|---|---|
| A link with 94% of the traffic, two runs | 19; 130 and 24; 142 | 38; 153 and 44; 221 |
| 60%, BBR | 19; 130 | 31 to 41; 139 to 156, from 2 s on |
| 60%, CUBIC | 24; 142 | Up to 5 s late, and normal only after 6 s |
| 60%, CUBIC, final, two runs | 22; 128 | Prizes 33 to 51 from 2 s on; in the other run about 3 s late for all 7 s |
| Spanning members, CUBIC and 1% loss | 159; 325 | 162; 329 |
| A cut of 3 s, CUBIC | 22; 135 | Normal about 3 s after the heal |
| One link is cut, and the detour is 20 ms longer | 39; 234 | 70 to 90; 311 to 360, from 3 to 4 s on |

## What failed

- **Parity that followed all loss.** On a 60% link, the overflow raised the first hub's parity until one copy no longer fitted, and seals stopped. Only loss outside congestion counts now, a retransmission has only the shards that are needed,
  and the first hub waits four rounds for the others to yield. A replica also fetches nothing while frames advance its gap. These changes were measured only together.
- **Acknowledgements that waited 10 ms.** Under a window of two packets every acknowledgement waits that long, which looked like a queue, so a sender that had yielded never recovered.
- **Repair that yielded to any delay.** A busy CPU delays packets too, and three heals of 250 to 450 MiB never finished on a loaded machine. Repair now yields fully only for 5 s after live data has met both a queue and its overflow.

## What remains

[Narrow and cut links](narrow-links.md) continues this entry. The rows that are not marked as final precede the last two entries under "What failed".
