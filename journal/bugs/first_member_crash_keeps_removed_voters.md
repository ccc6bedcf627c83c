# A crash during the automatic activation keeps removed replicas as voters

- **Found by** an independent tester (a model), while restoring the two scripts that [dropping wire version 4](../dropping-wire-version-4.md) had weakened.
- **Symptom:** in a cluster whose release 0.2.0 had replaced a replica, the first member crashes after it has proposed wire version 5. The other two of its
  region count as a minority, and refuse updates after 39 MiB.
- **Cause:** only the proposer's memory has the removals that every member has confirmed, so no other member proposes `DropInitialVoters`. The ordinary
  voter change needs a majority that includes the removed replica or the crashed one.
- **Method:** a round trip of 600 ms between two regions keeps the two changes that far apart. A crash of another member in between holds, and so does a
  schema change before or between them. Both of those scripts fail if `DropInitialVoters` is never proposed.
- **Fix:** the request that proposes the activation also fills a catalog key for each of those removals. The first reachable member of any region proposes
  `DropInitialVoters` from these keys.
- **Tests:** `upgrade/first_member_crash_keeps_removed_voters`.
