# A stopped NATS server blocked the start of a source

**Found by** an independent tester (a model).

**Symptom.** With one of three NATS servers down, a source applied no message.

**Cause.** The subscription failed unless the stream of the dead letters got as many replicas as the source's.

**Fix.** That stream is prepared beside the subscription, with retries. Until it is ready, a rejected message is retried and
`/health` fails, so no dead letter has too few replicas.

**Tests.** `connectors/stopped_nats_server_blocks_source_start`, `connectors/dead_letters_have_one_replica`.
