# The recommended import never paid a key that it lifted over the threshold (K15)

- **Found by** the project's earlier checks, and reproduced by an independent tester (a model).
- **Symptom:** a player with two old badges and one new one never got the prize for three.
- **Cause:** `--acknowledge-events` refused triggers that several rows fire, and recommended `--no-backfill`, which discards the
  event of every key that qualifies.
- **Fix:** `import` joins the rows of each such key, and evaluates member counts and rounds on that value. Each request with a
  row of the key starts with its acknowledgements, which a baseline may log before the event. A row that is logged later repeats
  them.
- **Cost:** it needs wire version 5, and memory for the rows of those keyspaces. The outcome of a round with `requires_seal` is
  still refused, since no row fires it, and the error now names the condition of its advice.
- **Tests:** `tests/faults/import/import_before_trigger_never_pays.py`,
  `acknowledges_exactly_the_events_that_the_rows_of_a_key_fire_together`.
