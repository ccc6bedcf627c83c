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
