# A retirement waits for a group that has no consumer

**Found by** an independent tester (a model).

**Symptom.** `schema retire`, just after a group with backfill was added to cold keys, neither failed nor finished, and the
keyspace refused all updates.

**Cause.** The last count waited for the sweep of the cold keys, which pauses until its events are acknowledged.

**Fix.** Any unacknowledged event cancels the retirement. Only its completion needs a complete count.

**Tests.** `schema/retirement_waits_for_paused_sweep`.
