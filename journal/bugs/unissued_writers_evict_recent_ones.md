# Unissued writers evicted recent ones

**Found by** an independent tester (a model).

**Symptom.** A region forgot a writer after about 15,000 newer ones, because IDs that no client received filled its table.

**Cause.** `WriterIssuer::register_writers` registered twice as many IDs as its last batch had, and dropped the unissued ones after
3.5 s. They stayed in every `WriterTable` as its most recent writers.

**Fix.** A batch has one spare ID for every eight that its burst has issued, and an eviction keeps seven eighths of the table instead of
three quarters. Of those 24,500 entries, about 21,700 were issued.

**Rejected.** Registering the unissued IDs again. Replicas could then disagree about a writer's `issued_at` and `alias_stream`, on which
the single registration of its alias rests.

**Cost.** One pipeline of 256 `WRITER` commands takes 34 commits instead of 9.

**Tests.** `counters/unissued_writers_evict_recent_ones`.
