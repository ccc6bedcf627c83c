# A closed key refused the replay of a lost update (K9)

**Found by** the project itself, as known issue K9. An independent tester (a model) wrote its script.

**Symptom.** Region us acknowledged 900 behind a partition, and eu closed the key. After the loss of us, or of two of its logs, every
replay got `UNKNOWN` or `SEALED`, and the key became final at 10.

**Cause.** Only the hold of a restore reopened closed keys. `declare-destroyed` set no hold, and that of `logs_lost` reopened nothing.

**Fix.** From wire version 5 on, every lossy `Close` limits finality to the last watermark of its stream, also after
`declare-destroyed` (`Loss::Destroyed`). No replica can have passed that limit from surviving batches, so keys that closed above it accept updates.

An origin stops that when it applies the acceptance. The hold ends only once the acceptance is final, and with it every accepted replay
is applied. If a second loss has a lower watermark than that acceptance, the first hold lasts too, since the second may have lost a replay.

**Cost.** `declare-destroyed` of two failure groups needs `accept-loss` before seals, schema changes and `replica add` continue.
`accept-loss` needs one seal across all regions, even for keyspaces with a home region.

A replay cannot be told from a late update. A key that only lost batches had shown to be final can therefore change, as after a restore.

**Limits.** A keyspace whose `schema seal` has begun is not reopened: its `FinishSeal` may have been proposed before the loss. If the
region that logged the acceptance is destroyed too, and no survivor has checkpointed it, the hold returns.

**Tests.** `recovery/closed_key_refuses_replay`, `closed_key_accepts_a_replay_until_the_loss_is_accepted_and_a_final_key_does_not`.
