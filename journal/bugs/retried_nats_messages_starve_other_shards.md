# Retried NATS messages starved the healthy shards

**Found by** an independent tester (a model).

**Symptom.** With 40 MB of messages for a stopped shard, no message of the other shard counted within 45 s.

**Cause.** A retried batch held its part of the 16 MiB budget for the client's whole timeout, and the server sends redeliveries
before new messages.

**Fix.** Redeliveries have their own budget. One that does not fit goes back to the server at once, with a delay that grows from 1
to 5 s.

**Cost.** A source can hold 32 MiB, and a retried message can wait 5 s after the fault has ended.

**Tests.** `connectors/retried_nats_messages_starve_other_shards`.
