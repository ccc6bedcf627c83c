# A Kafka source kept its position in a replaced topic

**Found by** an independent tester (a model).

**Symptom.** After the brokers' address led to another cluster, the first 10 of 30 messages there never counted.

**Cause.** librdkafka keeps its offsets when the cluster or the topic changes.

**Fix.** The source commits by itself, every 250 ms. Before that, it checks that the cluster ID is unchanged, and that the group
has lost no offset, as it does with a deleted topic. Otherwise it creates a new consumer. Only the change of the cluster was run,
since the mock broker cannot delete a topic.

**Failed attempt.** Checking only before `store_offsets` noticed the new cluster, but librdkafka's automatic commit had already
written the old offset there when it lost its partitions.

**Cost.** A rebalance repeats the messages of the last 250 ms. A replacement between a check and its commit is still unnoticed.

**Tests.** `connectors/replaced_kafka_topic_skips_messages`.
