# Bytes and packets within a region

## The problem

With 1,500-byte packets, the median machine of 70 used 1.5 cores and counted 47,000 TCP segments a second, and the prize p99 was [183 ms against 83](full-size-fewer-bytes.md#with-1500-byte-packets). About 0.5 core is outside the process.

## What is sent

| Suspect | Measurement | Conclusion |
|---|---|---|
| TCP acknowledgements | On the large connections of three machines of an earlier run, one for every 20 to 27 kB. The receivers' kernels join segments. | Negligible. I had expected one for every two segments, and thus a third of all packets. |
| Probes, gossip and checks | 12% of the messages that a simulated replica receives, and 0.2% of the bytes | Negligible |
| Small frames | A simulated replica receives 810 frames a second. A real one's have about 19 kB, or 13 packets. | Longer ticks would save few packets. |
| Duplicates by design | A column of seven gets eight copies, and relays get the frames of other regions too: 1.20 times the batches, in the simulator without costs. | [Removing them](number-blocks.md#decision) makes leaves wait for a paused forwarder. |
| Duplicates by races | 1.29 times at half of the simulator's costs, and 1.50 at all of them | **They grow with the load, and add to it.** |

A forwarder drops the half of each frame that the other one has sent, and that copy has half a tick to arrive. It is [written last](even-forwarding.md#decisions), behind the copies of all leaves. On a busy network it is late, and both forwarders send that half.

A reader that waits for a whole frame, with `SO_RCVLOWAT`, was tried in a test program. It made two reads for a frame instead of up to seven, but doubled the acknowledgements on a faster link. The size of the receive buffer changed little.

## Decision

A forwarder waits up to 4 ms with a frame of at least 16 KiB whose first entry its column has not been sent. The other forwarder's copy ends the wait.

**These figures are simulated,** from one run of 1 s each. The simulator charges every packet to one core, as the virtual network does.

```sh
cargo run --release -p latchdb-simulator --example load -- --rate 2000000 --update-weight 100 --cost-percent 100 --duration-s 1 --probe-rate 100 --message-kinds
```

| Costs | Variant | MB/s into a replica | Its network core | Excess p50 / p99, ms | Seal p99 |
|---|---|---|---|---|---|
| None | Before | 25.4 | | 10 / 21 | |
| 50% | Before | 27.6 | 0.31 | 13 / 26 | 315 |
| | **The wait** | 25.9 | 0.29 | 13 / 24 | 316 |
| 100% | Before, two builds | 32.4 and 31.8 | 0.67 | 23 / 123 and 22 / 131 | 434 and 445 |
| | **The wait** | 28.9 | 0.62 | 21 / 38 | 342 |
| | Writing to the other forwarder first | 27.3 | 0.60 | 20 / 32 | 330 |

Writing first gains more here, where no machine pauses. It was given up because a forwarder that pauses after that write leaves its column without either copy.

The cost: while one tree is down or late, or its hub is suspended on a narrow link, large frames are 4 ms later.

## Not measured

No real machines ran this. With a 60,000-byte MTU they had only about 1.22 times the payload, so expect no gain there. Compare the bytes for an update with 1,500-byte packets, where the races should be as frequent as in the simulator.
