# A dark first region delays every verdict

**Found by** an independent tester (a model).

**Symptom.** A sink listed eu and then us, and eu was cut off. Each prize with a verdict took 14 to 19 s. A standby attempts an event after
10 s, so two instances delivered each.

**Cause.** A verdict uses several new sessions. The first query of each waited for `LAGGING` from the replicas of eu.

**Fix.** The sessions of a sink's verdicts come from `create_related_session`, so they share the record of
[the last failover](rust_query_stays_in_large_dark_region.md). In one run, two prizes took 9.1 s and 2.3 s instead of 17.2 s and 16.2 s.

**Cost.** The record expires after 30 s, so some prizes still take up to 6 s longer, and a standby may repeat those. The read of a ban with the
feed's token still waits 2 s.

**Test.** `connectors/dark_first_region_delays_verdicts`.
