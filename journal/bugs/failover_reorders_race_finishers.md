# Open: a failover reorders the finishers of one pipeline

- **Found** as the limit of [an earlier fix](pipeline_reorders_race_finishers.md).
- **Symptom:** the member of a home region to which a replica forwards pauses for 3.5 s. Later commands go to another member, and rank before earlier
  ones that the paused member logs and acknowledges when it resumes. A pause of 1.5 s did not change the route.
- **Rejected:** keeping the route while a forwarded update is unanswered. Under load one always is, so a dead member would never be replaced.
  Answering those updates with `UNKNOWN` at a change of route gives the prize to the same key, and fails updates at every other change too.
  A replica does not know which requests share a connection, so holding later ones would stop all of its clients for up to 5 s.
- **Test:** `wrong/failover_reorders_race_finishers`, which is expected to fail.
