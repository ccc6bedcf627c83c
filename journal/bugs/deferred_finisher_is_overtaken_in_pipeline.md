# A deferred finisher is overtaken by the rest of its pipeline

**Found by** an independent tester (a model).

**Symptom.** Without any fault, 90 of 100 forwarded pipelines to a sealable keyspace got race positions out of order.

**Cause.** An origin that is behind the sender defers a forwarded update until its next retry, up to 5 ms later. The next request
of that sender could find it caught up, and enter a batch first.

**Fix.** While a race is open, each batch first takes back the deferred parts whose sender's frontier has been applied, or whose
admission has changed. The queue orders parts of one turn by their requests.

**Tests.** `wrong/deferred_finisher_is_overtaken_in_pipeline`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/deferred_finisher_is_overtaken_in_pipeline`.
