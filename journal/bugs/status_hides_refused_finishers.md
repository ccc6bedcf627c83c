# The status omits a race whose home region is not admitted

- **Found by** an independent tester (a model), in the review of [an earlier fix](remote_status_hides_unadmitted_home.md).
- **Symptom:** every finisher of a race whose home is eu gets `not_admitted` at us-1, which is ready and does not list that keyspace. That breaks M9.
- **Cause:** `list_refusing_keyspaces` reports `not_admitted` only if `is_sealable`. A finisher needs the admission in an unsealable keyspace too.
  By reading, the branch for spanning keyspaces has the same omission.
- **Fix:** both branches also report a keyspace with an open race. A race whose positions are all claimed needs no admission, and is not reported.
- **Cost:** the report names the whole keyspace, although updates that finish no race are accepted.
- **Test:** `availability/status_hides_refused_finishers`.
