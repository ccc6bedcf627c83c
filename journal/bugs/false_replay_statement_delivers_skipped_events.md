# A group that is added before the seal that had preceded it gets skipped events (limit)

**Found** as the limit of [an earlier fix](replayed_seal_delivers_skipped_events.md).

**Symptom.** The lost cluster sealed a keyspace, and then added a group without backfill. The operator adds the group first, with
`--earlier-updates-replayed`, and it receives the rounds that the seal closes.

**Why no fix exists.** Another lost cluster with the same backup added the group, and then sealed the keyspace. Its group must receive those rounds, and its
operator correctly sends exactly the same commands. The restored cluster has the same input in both cases. Withholding the events, or refusing the
group until the seal, would lose the prizes of the second cluster. A further confirmation could be as false as this one.

**Test.** `backup/false_replay_statement_delivers_skipped_events`, which is expected to fail. Its control is the second cluster, with the same steps after the
restore, and holds.
