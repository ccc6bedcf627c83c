# Connectors

## Problem

Tried as a new user would, reading a queue took 90 lines and paying took 54. Each had mistakes that lose a win or pay twice.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| A message that must be retried | Others pass it. For Kafka, a finished batch hands its offsets to the unfinished one before it, so memory follows the number of unfinished batches. | Blocking the partition: one missing quest keyspace would stop every win. |
| Whether a keyspace is future or retired | A tally update of amount 0, which has no effect, and needs only the `write` right. | Parsing the comments of `schema show`. A query needs `read`. |
| Which errors make a dead letter | Local validation, `SEALED` and `RETIRED` | Every permanent code, which was the first version. A replica with an old schema can answer `ERR` for a valid win. |
| The election | One `max` key of term, leader ID and sequence number. It needs no configured IDs or clocks, and has constant size. | A key for each instance: others must discover it, and pods with new names add keys forever. |
| When heartbeats fail | Deliver. | Waiting would make prizes depend on a mechanism that only saves duplicate calls. |
| PostgreSQL | One transaction for each row, on eight connections | Batches are faster, but one locked row delays its batch. 4,000 rows/s are far above the rate of prizes. |
| Sessions | A new one for each batch, and after a failed read of a feed | A lasting one cannot read after it has used both sides of a partition. |
| S3 downloads | One streamed request, with a timeout for silence | Parallel ranges were built first. `rclone serve s3` 1.73 answers a range with status 200, which `object_store` rejects. |

## Speed

`benchmarks/measure_connect.py`, one run each, with the connector on two cores of a machine with a load average near 30. A message has two updates.

| | Per second | Connector CPU for each |
|---|---|---|
| Kafka source (mock broker) | 224,000 | 5.3 µs |
| NATS source | 110,000 | 6.5 µs |
| Kafka sink; NATS sink | 120,000; 62,000 | 14; 20 µs |
| PostgreSQL; with verdicts | 4,100; 4,000 | 78; 122 µs |
| Webhook, to a Python server | 4,600 | 90 µs |

The aim is 200,000 messages/s. On an idle machine, Kafka reached 375,000, 376,000 and 406,000. These attempts for NATS ran alternately, twice each:

| Attempt | Messages/s |
|---|---|
| As shipped | 133,000; 122,000 |
| A prefetch of 32,768 instead of 8,192 | 138,000; 123,000 |
| At most 8,192 unacknowledged messages instead of 65,536 | 138,000; 127,000 |
| One acknowledgement for each batch, with the policy `All` | 378,000; 373,000 |

So single acknowledgements are the limit. The last attempt is not shipped: it also acknowledges a message that must be retried, and those that another instance has not finished.

## A real Kafka broker

tansu 0.6.0, with four partitions. Across three graceful restarts under load, 15,800 of 15,800 wins counted, with 4 dead letters and 10 of 10 events.

After SIGKILL, the next connector received nothing for the 45 s that the trial waited, twice. The one after it counted everything. A plain librdkafka consumer also had no partitions 25 s after
a kill, but had them within 45 s in another trial. So the broker delays the rebalance, and whether the connector adds to that is unknown. With the mock broker, a whole test with a kill takes 21 s.
A first count of the events found only 3, because it trusted the broker's end offsets.

## What a tester found

| Bug | Fix |
|---|---|
| Two sinks that publish to one JetStream stream lost one of the two messages of each event. The stream deduplicates by message ID, across subjects. | The ID includes the subject. |
| With `synchronous_commit = off`, a crash of PostgreSQL lost the row of an acknowledged event. | The session turns it on. |
| `wins:{{winner}}` counted every win in one key, and a constant `ban_key` banned nobody. | Both are rejected. |
| An invalid message near the size limit was retried forever, since its dead letter has headers too. | The payload is [divided](bugs/dead_letter_is_truncated.md). |
| One `schema rotate` with a wrong clock or `--time` retired the keyspaces in use. | A future `--time` retires nothing early, and a gap needs `--allow-gap`. |
| By reading: an overload would shed bans and heartbeats with the statistics. | Those keyspaces are sealable. |
