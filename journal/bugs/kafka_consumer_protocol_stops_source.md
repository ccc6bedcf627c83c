# A Kafka source could not use `group.protocol = "consumer"`

**Found by** an independent tester (a model).

**Symptom.** `--check` passed, but no consumer could be created.

**Cause.** The connector always set `session.timeout.ms`, which that protocol leaves to the broker.

**Fix.** It omits the default under that protocol, and rejects a file that sets both.

**Tests.** `connectors/kafka_consumer_protocol_stops_source`.
