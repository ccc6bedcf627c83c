# The first audit after a restart raised a false `single_copy`

**Found by** an independent reviewer (a model), who ran the [restored check of the fixtures](../restored-tests.md) repeatedly.

**Symptom.** 5 of 24 runs of `upgrade/wire_version_5_data_opens_whole` and `wire_version_6_data_opens_whole` showed the alarm after a start of all three replicas.

**Cause.** The first audit ran about 0.1 s after the start, when both peers reported `is_voter: false`. Their checkpoints then made no majority, so each truncated batch
that one log still had counted as a single copy, although all three checkpoints covered it.

**Failed attempt.** [An earlier entry](fixture_check_precedes_audit.md) blames a peer that is still unreachable. Delaying the alarm for such a peer left 11 failures in 24 runs.
A trace then showed all three reports in each audit that raised it.

**Fix.** If no copy would be missing once every reporter votes, the status stays `unverified`, as for a late report, for up to 5 s. The audit still requests the copies.

**Cost.** In that case a lasting `single_copy` starts up to 5 s later. An audit that misses a copy compares the reports a second time.

**Tests.** Those two scripts, which fail only sometimes without the fix.
