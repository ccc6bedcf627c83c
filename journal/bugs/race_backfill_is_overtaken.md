# New finishers overtook the keys that preceded a race

**Found by** an independent tester (a model).

**Symptom.** A race was added to a keyspace of 1.5 million keys. Keys that finished during its backfill took up to all 100 positions from keys that had
met the threshold before.

**Cause.** The backfill enters keys in steps, and an update entered its key at once.

**Fix.** An origin defers a finishing update until its backfill, its sweep of cold keys and their loads have ended, and the keys that they found
have applied claims. Any claim of a later finisher, by any origin, then has a later timestamp. A start repeats that wait, since its checkpoint may be from the middle
of a backfill.

Queueing the new finishers behind the old ones was not built: that queue would be in no checkpoint or state delta, and a restart would mix the two again.

**Cost.** A finishing update waits for the backfill, and gets `UNKNOWN` or `REFUSED` if that outlasts its timeout.
Other updates continue. An origin of 0.2.0 does not wait.

**Tests.** `races/race_backfill_is_overtaken`, and `no_key_finishes_until_the_keys_that_preceded_the_race_have_their_claims`, with the mutation
`finish_during_backfill`.
