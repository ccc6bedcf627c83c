# A session of a failed region stopped all verdicts

**Found by** an independent tester (a model).

**Symptom.** After a region's outage, every read of a ban got `LAGGING`, and `/health` was 200.

**Cause.** Verdicts used the feed's session. Its reads of bans had added positions that only the failed region had, and the feed
itself never failed, so the session was never replaced.

**Fix.** Each verdict has its own sessions. A read with a copy of the feed's token can only find a ban, and is given up after 2 s.
`/health` has a component for the verdicts.

**Tests.** `connectors/session_of_dark_region_stops_verdicts`.
