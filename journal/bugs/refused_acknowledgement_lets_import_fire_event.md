# An import fired the events that it should have acknowledged

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** `import --acknowledge-events` ran at a replica that was not admitted. Its acknowledgements were refused, its rows were logged, and the
payer received their events.

**Cause.** A failed `FEEDACK` left no barrier. In a baseline it precedes the rows that fire its event, and they were released once it had any outcome.

**Fix.** In a baseline, a `FEEDACK` with a retryable error blocks all later updates of its key, whether it fails in validation or afterwards.

**Tests.** `import/refused_acknowledgement_lets_import_fire_event`.
