# An unreachable region reordered the finishers of a new race

- **Symptom:** `schema apply` added a race to an ordinary keyspace while a region was cut off. Of 19 consecutive pairs that one session then finished there, 9 ranked in reverse.
- **Cause:** the spanning region decided the change alone. An origin that does not know a race acknowledges finishers without claims, and claims them in any order later.
  The model of the catalog's home checked only sessions whose token has the new version.
- **Fix:** such a change first waits for a global key. A race on a new or a spanning keyspace does not, since the cut-off region accepts no update of either.
- **Test:** `tests/faults/regions/dark_region_reorders_finishers_of_new_race.py`.
