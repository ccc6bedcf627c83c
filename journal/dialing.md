# Dialing

Each attempt resolved the name inside the 2 s connect timeout, and tried its addresses one after another.

- A longer timeout fixes only slow lookups. A cache with a time to live needs a constant, and expires during an outage. Each dial
  therefore uses the last result and refreshes it in the background. A changed record costs one failed dial.
- Connections are dialed lazily, so a cache that only dials fill lacks the peers that a failover needs. Every member is resolved at once.
- Preferring the address that connected last would stay on one that accepts and never answers. Dials rotate instead, which
  costs 200 ms for each silent address.
- A failed lookup used to count as a refusal by the peer's machine, which closes streams. It now counts as silence.

The acceptor let 1,024 handshakes hold two descriptors each, and then stopped accepting. Refusing new connections at a limit
locks peers out, so it evicts old ones instead.

In Python, 30,000 first queries occupy one iteration of the event loop for over 2 s, so the connect timer fired before the
handshake had a turn. The timeout now elapses in 20 steps, at most one an iteration. Those queries then took 7 to 9 s of CPU on a
loaded machine, which is close to the default request timeout.
