# The failover of one Python session moved the other sessions across a cut

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** After one call that only the other region could serve, a purely local session wrote there too, and its queries got `LAGGING` until the
heal.

**Cause.** Any transient error demoted its replica for all sessions, and demotions outranked the order of the regions.

**Fix.** An error in a reply reorders the replicas only within their region: a request leaves it after two failures of its own. A lost connection
still counts for all. Classifying the errors by their reason was not needed, and `UNKNOWN` has none.

**Cost.** While a region refuses a keyspace, each request for it makes two attempts there first. A lagging replica holds a query for 2 s, so a session
whose own query has left a region follows the demotions for 30 s.

**Tests.** `clients/python_failover_splits_other_sessions`.
