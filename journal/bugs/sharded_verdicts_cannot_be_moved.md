# With shards, the verdicts cannot be moved

**Found by** an independent tester (a model).

**Symptom.** After the first prize, `schema move verdicts verdicts_v2` was refused, because a key had no hash tag. So a sharded cluster
that gets spanning members cannot give its verdicts `survives = "region"` by a move.

**Cause.** The connector names these keys itself: `verdicts:EVENT_ID` in `VerdictDecider::is_payable`, and `verdicts:barrier-ID` in
`ShardBarrier::seal_new_key`. Neither has a hash tag, which a move needs with several shards.

**Not fixed.** No change of the connector alone is safe. Since release 0.4.0, also with shards, a moderator sends
`FILL verdicts:EVENT_ID 0 withhold`, and the reply `SEALED` tells that it is too late. For that, the
sink must close exactly this key before it pays. The key then exists and has no hash tag. The name of the keyspace is a part of its slot, so
a move would have to transfer it to another shard, which no move can.

**Rejected.**

- `verdicts:{EVENT_ID}`, with a read of the old key before the proposal. A moderator's later command would reply `OK` for a paid prize. During an
  upgrade, an old and a new instance could reach different verdicts.
- A `hash_tag` on the keyspace. A barrier needs a key in the shard of each ban.
- Tags on the barriers only. The verdicts still block the move.

A fix needs moves between shards, or a release that breaks the moderators' commands. Until then, a new keyspace replaces the move.

**Test.** `connectors/sharded_verdicts_cannot_be_moved`.
