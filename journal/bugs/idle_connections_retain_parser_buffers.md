# Idle connections keep their parsers' buffers

**Found by** an independent tester (a model).

**Symptom.** 150 idle connections that had sent oversized arguments held 2.7 GB.

**Cause.** The parser's buffers never shrank, and were not counted.

**Fix.** After commands of over 256 KiB, a connection replaces its parsers and copies the rest of its input. The tokens that it
keeps count against the buffer budget.

**Tests.** `limits/idle_connections_retain_parser_buffers`.
