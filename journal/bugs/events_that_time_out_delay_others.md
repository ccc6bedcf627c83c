# Events whose calls timed out delayed all others

**Found by** an independent tester (a model).

**Symptom.** With 640 such events, another player's prize took 19.8 s.

**Cause.** First attempts and retries waited in one queue for the concurrent calls.

**Fix.** Retries get at most half of the calls. That prize then took 1.9 s.

**Cost.** After an outage, retries have half the concurrency. A burst of new events that all time out still fills the calls once.

**Tests.** `connectors/events_that_time_out_delay_others`.
