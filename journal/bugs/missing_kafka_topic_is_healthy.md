# A source without its Kafka topic was healthy

**Found by** an independent tester (a model).

**Symptom.** `/health` was 200 although the topic did not exist.

**Cause.** librdkafka reports that once, and the statistics recorded a success each second afterwards.

**Fix.** That error, and a denied read, end the consumer. A consumer is healthy only once it has kept an assignment for 2 s.

**Cost.** `/health` of a Kafka source starts a few seconds later.

**Tests.** `connectors/missing_kafka_topic_is_healthy`.
