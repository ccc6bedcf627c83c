# The feed of a busy race lags after a restart

**Found by** an independent tester (a model).

**Symptom.** After one restart, every poll of an open race that would be an empty page got `LAGGING`, for as long as keys kept
finishing.

**Cause.** The fix of [race_backfill_empty_page](race_backfill_empty_page.md) waits until the keys of a checkpoint are decided. It
ended only at an instant with no undecided key, including later finishers.

**Fix.** `RaceWait` fixes the last candidate once the keys are evaluated, and then the newest timestamp of their claims. The wait
ends when finality passes that.

**Tests.** `races/race_feed_lags_after_restart`.
