# The rest of a divided request overtook its race finishers

**Found by** an independent tester (a model), as a lead.

**Symptom.** The last of 33,000 increments of one request ranked before finishers at its start.

**Cause.** An origin divides a large request, and kept only the order of each key. The rest went into the next batch while finishers of the
first portion were still forwarded or blocked.

**Fix.** The rest of a keyspace with an open race is blocked behind a first portion that updates that keyspace.

**Cost.** Those portions are committed one after the other, and are refused after 3.5 s.

**Tests.** `wrong/large_request_reorders_race_finishers`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/large_request_reorders_race_finishers`.
