# An unacknowledged event returned after more than 20 s

**Found by** an independent tester (a model).

**Symptom.** A consumer that waited in `FEED` got an event again after 21.7 s.

**Cause.** An event can need two timeouts of 10 s, and a waiting request noticed each up to 1 s late, at its next poll.

**Fix.** The request also wakes at the time that the cursor of its empty page names.

**Tests.** `feeds/redelivery_takes_over_20_seconds`.
