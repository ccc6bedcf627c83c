# A move of the bans or the verdicts stopped the sinks

**Found by** the project's own review.

**Symptom.** After `schema move bans bans_v2`, no prize was paid, and `/health` replied 503.

**Cause.** Only sources followed the destination that a `RETIRED` reply names.

**Fix.** Verdicts use the same table of moves. The attempt that finds a move fails, and its retry uses the new keyspace.

**Tests.** `test_sink_follows_moves_of_the_bans_and_the_verdicts`.
