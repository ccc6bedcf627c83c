# `schema rotate` never created a period that its timer had missed

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** It created only the current and the next period. A connector retried the matches of the missed one without limit, and stopped reading once 65,536 were unfinished.

**Fix.** The command fills every gap after the oldest period that the cluster knows. An expired period is created and retired in one run, so its matches get `RETIRED`. `test_quests.py` had expected the gap, and now expects the period.

**Cost.** Only the latest 31 expired periods are considered, which bounds the work after a long gap. A first run creates no past period: `--time` does.

**Test.** `schema/rotation_skips_missed_period`.
