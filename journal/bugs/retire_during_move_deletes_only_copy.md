# A retirement during a move deletes the only copy

**Found by** an independent tester (a model).

**Symptom.** `schema retire` of the destination of an unfinished move was not rejected. It committed about 23 invalid catalog
changes a second, and once the move had finished and retired the source, it deleted the destination. Release 0.2.0 does so too.

**Cause.** `Schema::plan_retirement` lacked the check that `apply_change` makes, so the decided change was ignored and planned
again.

**Fix.** The plan makes the same check. The seal, the move and the changes of `schema apply` already did.

**Tests.** `schema/retire_during_move_deletes_only_copy`.
