# Heals under CUBIC

## Problem

`benchmarks/measure_network.py heal --congestion-control cubic --tls --rate 1200000 --cut-s 6` cuts two regions of three apart, and heals them over 160 ms with 0.1% loss and 1,500-byte packets.
The target is normal answers after 4 s. In three runs of three, the region with the larger backlog had not caught up when the load ended, and was identical only 19 to 24 s after the heal.

A log of every fetch showed one reply of 8 MiB that arrived at 300 KB/s, while the status showed an idle QUIC connection. After a cut, every connection is new, and QUIC opens two round trips after its TCP connection.
By then, the socket had accepted the whole reply. What a socket has accepted cannot move to QUIC, and its chunks kept renewing the timeout of the fetch.

## Changes

Times are from the heal until every prize and seal of the cut had its answer, on eight idle cores. The builds did not alternate, and each row includes the earlier ones.

| Change | CUBIC | BBR |
|---|---|---|
| None | Over 6 s, and identical after 19 to 24 s | Not run |
| Without BBR, a new connection to another site gives TCP only 16 KiB until QUIC is up, or for 1 s | 5.6 s and 4.8 s | Unchanged |
| An importer keeps the supplier that has just delivered, and requests up to four missing runs at once | 3.7 and 3.6 s | 4.4 s |

Acknowledgements had a p99 of 78 ms in the worst second of the last row. The last two changes were not measured separately, and that build had other changes too.

- The frames that were queued during the cut arrive as islands within the backlog. Each run between them cost a round trip.
- The next fetch went to whichever peer had advertised last, on a connection that then began its own slow start: 1.3 s for 5 MB.
- The window of a repair doubled only every 280 ms. Its slow start was added after these runs.

| Rejected | Why |
|---|---|
| Sending again over QUIC what TCP has taken | It needs no timeout, but the megabytes still cross on TCP, beside the repair. |
| `TCP_NOTSENT_LOWAT` | One chunk of 256 KiB would still be stuck for a second, at the head of its stream. |

The cost: under CUBIC, if UDP is blocked or the peer runs release 0.5.0, a new connection with a backlog waits 1 s.

## A long cut

With `--keys 15000000 --cut-s 100`, before these changes, the larger delta had 66 MB. The last replica had requested it after 0.64 s, had its offer after 0.75, had downloaded it after 2.34 and had installed it after 3.47.
A delta of 23 MB took as long to download, so the opening of the connections and their slow starts set that time, not the link. The request needs three round trips: TCP, TLS and the gossip.

One run after these changes, still without the slow start, was **slower**: downloaded after 2.59 s and installed after 4.78 s, with an acknowledgement p99 of 557 ms in the worst second, against 115.
It had no link-time optimization, unlike the first, and its threads used 41% more CPU time over the whole run, the cut included. So the two runs show neither a gain nor its absence, and [equal builds](heal-queues.md#the-local-heal-of-100-s) show no regression.

## What remains

- One first fetch of six in a traced run got no answer, and cost its timeout of 1.5 s. The cause is unknown.
- If the QUIC handshake loses a packet, it can outlast the wait, and the backlog is then stuck in TCP as before.
- No delta of hundreds of megabytes was run on this network, so the link's speed is not shown.
