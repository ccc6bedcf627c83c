# With spanning members, `EXPLAIN` of a mistyped keyspace replied `LAGGING` forever

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** Only updates and queries asked a spanning member to confirm the schema.

**Fix.** `EXPLAIN` waits up to 1 s for the same confirmation.

**Test.** `queries/explain_of_unknown_keyspace_lags_forever`.
