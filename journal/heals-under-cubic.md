# Heals under CUBIC

## Problem

`benchmarks/measure_network.py heal --congestion-control cubic --tls --rate 1200000 --cut-s 6` cuts two regions of three apart, and heals them over 160 ms with 0.1% loss and 1,500-byte packets.
The target is normal answers after 4 s. In three runs of three, the region with the larger backlog had not caught up when the load ended, and was identical only 19 to 24 s after the heal.

A log of every fetch showed one reply of 8 MiB that arrived at 300 KB/s, while the status showed an idle QUIC connection. After a cut, every connection is new, and QUIC opens two round trips after its TCP connection.
By then, the socket had accepted the whole reply. What a socket has accepted cannot move to QUIC, and its chunks kept renewing the timeout of the fetch.
