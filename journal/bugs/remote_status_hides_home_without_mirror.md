# Other regions do not report a home region that has one running replica

- **Found by** an independent tester (a model), in the review of [an earlier fix](remote_status_hides_unadmitted_home.md).
- **Symptom:** two of the three replicas of eu are down. Every update at us-1 of a keyspace whose home is eu gets `no_mirror`, while us-1 has
  `latchdb_ready` at 1, and lists no refusing keyspace. That breaks M9.
- **Cause:** `list_refusing_keyspaces` tests whether an ordinary home is reachable and admitted. The last replica is both. Only the spanning region is
  tested with `has_working_origin`.
- **Fix:** the reason `home_region_refusing` is reported if no reachable member of a remote home has `accepts_updates` in its status. The forwarder selects
  among the same members by the same flag. `has_working_origin` would give false reports for a large region, whose probed members can all be learners.
- **Cost:** none.
- **Test:** `availability/remote_status_hides_home_without_mirror`.

**A home at its memory limit** was missed too, because such a member still accepts the updates that allocate nothing. It now sends `AnnounceMemoryLimit`
before each probe reply to another region, which then reports `home_region_full`. The member's service level cannot replace that: it is also degraded by a slow
disk, and does not say which keyspaces are refused. The test is `limits/remote_status_hides_full_home`.
