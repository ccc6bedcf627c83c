# A group without a consumer made a race refuse its finishers

**Found by** an independent tester (a model). The [fix of the backfill](race_backfill_is_overtaken.md) had caused it.

**Symptom.** A race was added to 20,000 cold finishers, and one group had no consumer. Every finishing update got `UNKNOWN`, without end.

**Cause.** Finishers wait for the sweep of the race's first group, and memory pressure paused that sweep until the group acknowledged its events.

**Fix.** The sweep of a race with a free position is neither paused nor repeated. A key with a claim may leave memory again.

**Cost.** Up to `first` pending events, of about 160 bytes each, are in memory without pacing.

**Tests.** `races/idle_group_refuses_race_finishers` and `sweep_of_an_open_race_ends_without_a_consumer`.
