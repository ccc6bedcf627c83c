# Two snapshots sealed a round again, although other members had later batches

**Found by** a review of the proof that such a rollback cannot be detected. It assumed that no other replica had heard from the two.

**Symptom.** Two disks were rolled back to snapshots of their running processes. The two replicas fetched what another region had, closed
their streams at that length, and raised no alarm. A later round with a home region, which was final as a, b, sealed as x, y. With the third
holder as the only witness, the region stopped sealing, also without an alarm.

**Cause.** Only a process tag showed a rollback, and a snapshot of the last process has its tag.

**Fix.** A restarted holder asks the [witnesses](../rollback-witnesses.md) before it votes.

**Tests.** `recovery/witnessed_snapshots_seal_round_again`, which fails on 0.3.0, and `scripted::witnesses`.
