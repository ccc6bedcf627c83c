# A Kafka source skipped messages after its log had been truncated

**Found by** a tester (a model), in the fix of `replaced_kafka_topic_skips_messages`.

**Cause.** It took any greater offset of the group for its own commit, so an offset beyond the end of the log stayed until the next start used it.

**Fix.** Only an equal offset counts as committed.

**Test.** `connectors/kafka_offset_beyond_log_end_skips_messages`.
