# A later key of a pipeline won a race on the member count of a map of counters

**Found by** an independent tester (a model).

**Symptom.** With writers of two replicas, the second key of one pipeline won 10 of 12 races.

**Cause.** `FinisherOrder` previewed a key's increments at one path only, so it missed the members that earlier increments of the
request add.

**Fix.** While a key has yet to finish a race on its member count, each of its increments after the first counts as a possible
finisher.

**Cost.** Such increments of writers with different owners commit one after another.

**Tests.** `wrong/map_finisher_is_overtaken_in_pipeline`.
