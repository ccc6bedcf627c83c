# A webhook that never replied counted as working

**Found by** an independent tester (a model).

**Symptom.** Every call of the active instance timed out. It stayed healthy, and its standby never delivered.

**Cause.** Only a failure to connect counted against the destination. A timeout was recorded as a success.

**Fix.** Only a reply counts as a success. The standby delivered after 19 s, of which 10 s are the call's timeout.

**Cost.** If the only pending events are ones whose calls hang, the instances take turns, and `/health` fails. That case looks
exactly like a silent destination.

**Tests.** `connectors/silent_destination_prevents_failover`.
