# Kafka keys do not count toward the limit of a source

**Found by** an independent tester (a model), as a suspicion.

**Symptom.** None was measured. A message with a key of 100,000 bytes counted as 256, so the unfinished messages could far exceed 16 MiB.

**Cause.** A source keeps the key for a dead letter, but `QueueMessage::get_byte_count` counted only the payload.

**Fix.** It counts both. There is no cost.

**Test.** `key_counts_toward_the_pending_bytes` in `crates/connect/src/source/ingester.rs`.
