# Refused increments evict other writers (open)

**Found by** an independent tester (a model).

**Symptom.** Increments that a closing keyspace refuses make one Python client evict every other writer of its region.

**Cause.** `UpdateItem.record_result` in _core/update_flow.py retires the writer on every `REFUSED`, whatever its reason, so each
retry registers a new one.

**Fix.** None has been tried.

**Tests.** `promise/refused_increments_evict_other_writers`, which is expected to fail.
