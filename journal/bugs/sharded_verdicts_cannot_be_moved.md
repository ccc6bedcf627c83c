# With shards, the verdicts cannot be moved

**Found by** an independent tester (a model).

**Symptom.** After the first prize, `schema move verdicts verdicts_v2` was refused, because a key had no hash tag. So a sharded cluster
that gets spanning members cannot give its verdicts `survives = "region"` by a move.

**Cause.** The connector names these keys itself: `verdicts:EVENT_ID` in `VerdictDecider::is_payable`, and `verdicts:barrier-ID` in
`ShardBarrier::seal_new_key`. Neither has a hash tag, which a move needs with several shards.

**Test.** `connectors/sharded_verdicts_cannot_be_moved`.
