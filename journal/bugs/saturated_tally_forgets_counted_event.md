# `CONTAINS` fails for a counted event once its tally has saturated

**Found by** an independent tester (a model).

**Symptom.** `CONTAINS` replied 1 for an event. After another took the total to 2^63 - 1, the same query got `ERR`.

**Cause.** A tally without a cap was one with the cap `MAX_TOTAL`, so it dropped its event IDs there.

**Fix.** Such a tally keeps its IDs and records further ones, and only its total saturates. The encoding is unchanged, and release 0.4.0
decodes it to its own state. The digest omits those IDs, so the releases agree during an upgrade.

**What remains.** In [an older cluster](saturated_tally_rejects_absent_event.md), an event that a saturated tally lacks still gets `ERR`, and not nil or `NEVER`. An origin of release 0.4.0 acknowledges
such an event without logging it, so either could be wrong. A tally that saturated under an earlier release has lost its IDs.

**Cost.** A saturated tally keeps its memory, and the digest does not cover its IDs.

**Tests.** `queries/saturated_tally_forgets_counted_event`, and `saturated_tally_keeps_its_events_and_has_the_digest_of_release_0_4_0`.
