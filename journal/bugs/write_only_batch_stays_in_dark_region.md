# Without the right `read`, a batch of results stayed in a dark region

- **Found** as the limit of [an earlier fix](batch_of_fills_stays_in_dark_region.md).
- **Symptom:** the library retries only the first fill of a round in another region, so the round stays pending until the heal.
- **Cause:** its `FILLED` query gets `NOPERM`, and it then requires the whole session token, which has a position of the dark region.
- **Fix:** after `NOPERM`, both libraries send a session check: a query that waits like any other of its key, reads no value, and needs the right `write`.
- **Cost:** one more round trip for such a token. Release 0.4.0 rejects that query, and the libraries then require the whole token as before.
- **Test:** the script of this name for Python, `write_only_token_checks_its_session_for_the_keyspace` for Rust, and `write_right_allows_only_a_session_check_of_its_keyspace`.
