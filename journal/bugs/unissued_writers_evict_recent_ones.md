# Unissued writers evict recent ones (open)

**Found by** an independent tester (a model).

**Symptom.** A region forgets a writer after about 15,000 newer ones, because IDs that no client received fill its table.

**Cause.** `WriterIssuer::register_writers` registers twice as many IDs as its last batch had, and drops the unissued ones after
3.5 s. They stay in every `WriterTable` as its most recent writers.

**Fix.** None has been tried.

**Tests.** `promise/unissued_writers_evict_recent_ones`, which is expected to fail.
