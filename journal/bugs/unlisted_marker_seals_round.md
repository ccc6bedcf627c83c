# A placeholder outside the list of markers makes a round final

**Found by** an independent tester (a model), at `75b4de3f`. It is a limit.

**Symptom.** A table has `pending` as the winner of an unplayed match. The import fills the slot, and the round becomes final with that text.

**Why no fix exists.** Take two files with the same bytes. In one, `pending` marks an unplayed match, and in the other it is a player's name. The import must
reject the first and accept the second, but gets the same input. A longer list only moves the boundary, and the same holds for an ID in the column of a tally's amount,
unless the keyspace has `max_amount`.

**Test.** `import/unlisted_marker_seals_round`, which is expected to fail.
