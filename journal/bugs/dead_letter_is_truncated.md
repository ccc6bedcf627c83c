# A dead letter lost a part of its payload

**Found by** an independent tester (a model).

**Symptom.** A message of 1,040,045 bytes left 1,032,192. Under a limit of 16 KiB, every dead letter was empty.

**Cause.** The source reserved 16 KiB for the headers, cut the payload to the rest, and acknowledged the message.

**Fix.** It publishes the whole payload. If the broker refuses the size, it halves the size until the parts fit, and labels each
with `Latchdb-Range`. Retrying the message forever instead would stop a Kafka partition's commits.

**Cost.** Such parts must be joined before they are published again.

**Tests.** `connectors/dead_letter_is_truncated`, `test_largest_invalid_message_is_stored_completely`.
