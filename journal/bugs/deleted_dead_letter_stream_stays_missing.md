# A deleted stream of dead letters stays missing

**Found by** an independent tester (a model), as a suspicion.

**Symptom.** The stream of a NATS source's dead letters was deleted. Every invalid message was then retried until the connector restarted.

**Cause.** The source provided the stream only when it opened its consumer.

**Fix.** It does so again after any attempt that leaves a message unfinished.

**Cost.** While messages are retried, up to three requests to JetStream every 2 s.

**Test.** `connectors/deleted_dead_letter_stream_stays_missing`.
