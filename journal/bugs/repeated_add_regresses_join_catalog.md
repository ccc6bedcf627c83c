# A repeated `replica add` wrote an older `join-catalog.bin`

- **Found by** an independent tester (a model).
- **Symptom:** the repetition went to a cut-off replica. A member that had been added meanwhile then could not start.
- **Cause:** every `join-catalog.bin` was overwritten with the catalog of the replica that was asked.
- **Fix:** the file keeps the longer catalog and the removals of both. `add` and `set-address` first wait until the replica has everything
  that the file records, so that `members.toml` loses no member either.
- **Cost:** those two fail at a replica that stays behind.
- **Tests:** `membership/repeated_add_regresses_join_catalog`, and `merges_the_longer_catalog_with_the_removals_of_both`.
