# A repeated increment starved behind a broken link

**Found by** an independent tester (a model).

**Symptom.** With writes at every replica and one link cut, some repetitions of an old increment got `UNKNOWN`, and the replica
raised `single_copy`. Release 0.2.0 acknowledged all.

**Cause.** The audit of the [fix for K4](repetition_acknowledged_on_no_disk.md) took a new frontier each time. The newest batches
of the unreachable origin always seemed to lack a copy.

**Fix.** Audits check the frontier of the first requested one until it has two copies. What only such an audit misses is copied,
but changes no status.

**Cost.** With an unreachable holder, a repeated increment waits for at least two audits, which are 250 ms apart in a small
region.

**Tests.** `counters/repeated_increment_starves_on_broken_link` and
`retry_is_acknowledged_without_an_alarm_while_an_unreachable_origin_commits`.
