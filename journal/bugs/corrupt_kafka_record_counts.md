# A corrupt Kafka record counted for another player

**Found by** an independent tester (a model).

**Symptom.** One flipped bit gave a win of `ada` to `aea`.

**Cause.** librdkafka verifies no checksum by default. With `check.crcs`, it reports a bad batch and continues after it.

**Fix.** The source sets `check.crcs`. After a batch that cannot be decoded, it creates a new consumer, which resumes at the
committed offsets.

**Cost.** A batch that is corrupt on the broker's disk stops the source, with a failing `/health`, until an operator repairs or
skips it.

**Tests.** `connectors/corrupt_kafka_record_counts`.
