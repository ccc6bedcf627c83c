# Lost and failing messages of a source

## Problem

- A retention of 200 messages deleted 800 of 1,100 wins, while `/health` was 200 and nothing was logged.
- 70,000 messages for a failed shard filled the source's only window, and 0 of 100 wins of the healthy shard counted in 45 s.
- A corrupt Kafka batch restarted the whole consumer forever, and 0 of 20 messages of another partition counted.

## Where the evidence of a loss lives

| Option | Result |
|---|---|
| The NATS consumer's own floor | The server moves it past a deleted message, as if that were acknowledged. |
| Its delivery count against its stream position | Redeliveries mask a gap, and a delivered message that expires is missed. |
| A position in a keyspace of the cluster | It needs a new right and keyspace, and depends on a shard. A work queue deletes each message at its acknowledgement, so it is always beyond a periodic position. |
| **NATS: a shared set of finished sequence numbers** | Chosen. It is written with compare-and-swap before each round of acknowledgements, so it is exact with several instances, after a kill, and for each retention policy. |
| **Kafka: a count in the metadata of the committed offset** | Chosen. It is atomic with the offset. A skipped offset is lost only below the log's start, since markers and compaction skip offsets too. |

A loss is accepted in the file, by its exact total. The monitoring listener has no token, and only a member can commit the offsets of an active group.

## Failing messages

| Option | Result |
|---|---|
| A window for each shard | A queue cannot be read by shard, so a full one still blocks its head. |
| Skip the message, and read the queue again later | Retention still threatens it, dead letters repeat, and one missing keyspace makes the scan endless. |
| **One retry queue** | Chosen. A long backlog rotates through it by one window in 10 s, so that each shard's messages come round. |
| A retry queue for each shard | No rotation, but a missing keyspace blocks its shard's queue in the same way. |

The client retries a request for 10 s, during which its whole batch holds the window. That would limit every shard to 6,500 messages a second
(computed). So each keyspace of each shard has a circuit breaker. During an outage of the whole cluster, messages move only after 30 s.

## Cost

`benchmarks/measure_connect.py`, alternating, on idle cores. All changes were measured together, and the runs vary by more than they differ.

| Messages a second | Before | After |
|---|---|---|
| NATS | 150,000; 137,000; 132,000 | 132,000; 143,000; 184,000 |
| Kafka mock | 434,000; 384,000; 443,000 | 338,000; 429,000; 352,000 |

With Kafka, the peak memory grew from about 130 to 180 MiB.

## What failed

The audit first had its own timer. A process that resumed after its server's death then lost a message that was waiting in its socket, in 6 of 8 runs against
0 of 8, which broke the setup of `stale_nats_acknowledgement_drops_message`. The likely cause is that two timers wrote to the closed socket before it was read.
The acknowledgement loop now starts the audit, and 6 of 6 runs hold.

Kafka was tested only against librdkafka's mock. That has no `CreateTopics`, so the creation of the retry topic has not run, nor has the skipping of transaction markers.
