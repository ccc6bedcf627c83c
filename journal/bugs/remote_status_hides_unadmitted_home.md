# Other regions did not report a home region that was not admitted

- **Found** as the limit of [an earlier fix](status_hides_refused_rounds.md).
- **Symptom:** every `FILL` at us-1 for a keyspace whose home is eu gets `not_admitted`, while us-1 is ready and lists no refusing keyspace.
- **Cause:** `list_refusing_keyspaces` asks only whether an ordinary home region is reachable.
- **Fix:** a sealable keyspace is listed with `not_admitted` if no probed member of its remote home is admitted, and the local stream table shows no
  regionally admitted stream among the newest ones of its reachable origins.
- **Rejected:** the members' status alone. It also covers the global scope, and a large region has origins that are not probed, so it would give false reports.
- **Cost:** one pass over the open streams for each status. The report is as late as this replica's copy of those streams.
- **Test:** the script of this name.
