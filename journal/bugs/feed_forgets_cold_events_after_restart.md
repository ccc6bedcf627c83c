# A feed forgot the events of cold keys after a restart

**Found by** an independent tester (a model).

**Symptom.** A session that had received 100,000 events got 256 and then an empty page, for 3 to 8 s.

**Cause.** A checkpoint has no events, so the stub of a closed key needs a load. `FEED` waited for such loads only in a sealed
keyspace.

**Fix.** That of [feed_omits_event_of_cold_tally](feed_omits_event_of_cold_tally.md).

**Tests.** `cold/feed_forgets_cold_events_after_restart`.
