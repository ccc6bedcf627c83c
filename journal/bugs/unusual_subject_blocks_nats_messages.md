# A NATS message that the library cannot parse blocked the source

**Found by** an independent tester (a model).

**Symptom.** A message with a header and a no-break space in its subject, or with a Latin-1 header, never counted. Hundreds of
messages behind it were still missing after 35 s.

**Cause.** async-nats treats such a message as an I/O error, and drops the connection with everything behind it. The server
redelivers it first, so that repeats every 12 s.

**Fix.** After each connection, the source reads the consumer's unacknowledged range through the JSON API, whose headers are
base64. It applies and acknowledges the messages that the parser would reject (`source/unparsable_messages.rs`). The newest
release of the library has the same parser, and a corrected one would make this module unnecessary.

**Cost.** The messages behind such a message wait 12 s. A connection with unacknowledged messages costs up to 65,536 reads. A
consumer with the policy `last_per_subject` is not searched, nor is one that starts in the middle of its stream while it reports
no acknowledgement floor.

**Tests.** `connectors/unusual_subject_blocks_nats_messages`.
