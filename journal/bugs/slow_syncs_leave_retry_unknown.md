# With syncs of over a second, the retry of an increment kept getting `UNKNOWN`

**Found by** reading, as what the fix of [slow_syncs_starve_audits](slow_syncs_starve_audits.md) left.

**Symptom.** Nine clients write to a region whose syncs take 1.8, 2 or 2.5 s. Of 26 retries of an increment that had counted, one got `OK`, and the others `UNKNOWN` or `OVERLOADED`.

**Cause.** A retry waits for an audit that begins after its arrival. A disk report listed every written record, and so waited for the running sync and the next one. With
an earlier audit still running, that is up to four syncs, and a request has 3.5 s.

**Fix.** An audit asks only about applied batches, which are synced on two disks already. While its syncs are slow, a replica keeps the report that it would have built after each write. It answers
at once with the entries that are both in the report of its last synced write and in the present one. A report thus still lists only what the disk has after the query's arrival, and has the same format.
In the same runs, no retry got `UNKNOWN`, and over two thirds got `OK`. The others got `OVERLOADED`, as new updates do.

**Rejected.** Letting a retry use the audit of an earlier attempt. A replay after an unnoticed loss would be acknowledged on evidence from before that loss.

**Cost.** While a record takes 1 to 6 s to be synced, each write builds a report, of which up to 1,024 are kept. A disk that was slow and then hangs is counted for up to 6 s,
as an idle one is. Beyond that delay, a report waits for the sync again, so a retry gets `UNKNOWN`, like every other update.

**Tests.** `retry_is_acknowledged_although_syncs_take_seconds`, and `report_has_only_the_entries_that_are_synced_and_not_truncated`.
