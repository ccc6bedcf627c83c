# A NATS consumer with `max_batch` delivered nothing, and was healthy

**Found by** an independent tester (a model).

**Symptom.** The log repeated "Exceeded MaxRequestBatch", and `/health` was 200.

**Cause.** The source always requested 8,192 messages, and each new subscription began by recording a success.

**Fix.** It requests at most `max_batch`, and records a success only after a subscription has finished a batch or lasted 2 s.

**Tests.** `connectors/limited_nats_consumer_is_healthy_and_idle`.
