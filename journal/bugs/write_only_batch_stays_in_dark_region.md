# Without the right `read`, a batch of results stays in a dark region (open)

- **Found** as the limit of [an earlier fix](batch_of_fills_stays_in_dark_region.md).
- **Symptom:** the library retries only the first fill of a round in another region, so the round stays pending until the heal.
- **Cause:** its `FILLED` query gets `NOPERM`, and it then requires the whole session token, which has a position of the dark region. No fix has been attempted.
- **Test:** the script of this name, which is expected to fail. It uses only the Python library.
