# A new `dead_letter_subject` stopped a NATS source

**Found by** an independent tester (a model).

**Symptom.** The source repeated "stream name already in use", and read nothing.

**Cause.** The name of the stream for the dead letters does not depend on the subject, and the connector only tried to create it.

**Fix.** It adds the subject to the existing stream, which keeps the earlier dead letters.

**Tests.** `connectors/new_dead_letter_subject_stops_source`.
