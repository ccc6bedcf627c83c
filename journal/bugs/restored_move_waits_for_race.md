# A restored move waited for a race that the hold kept undecided

**Found by** an independent tester (a model).

**Symptom.** A backup from the middle of a move had an undecided claim. After the restore, both keyspaces refused the replay until `accept-loss`.

**Cause.** The copy waited until every proposal of its source was decided, and the hold permits no decision.

**Fix.** During a hold, the copy waits only until every finisher has a claim. It copies undecided proposals with their timestamps, and the destination decides them.

**Cost.** None.

**Tests.** `backup/restored_move_waits_for_race` and `copy_during_a_hold_waits_for_the_claims_but_not_for_their_decision`.
