# `schema rotate` stopped at a moved or retired period

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** The command did not see retired names, so it tried to create such a period again. That error skipped the next period and all retirements.

**Fix.** A retired name and the destination of a move count as an existing period. The command continues after each failure, and reports them all at the end.

**Test.** `schema/rotation_stops_at_moved_period`.
