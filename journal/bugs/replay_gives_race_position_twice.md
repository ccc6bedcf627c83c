# After a restore, position 1 of a race went to a second key

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** A replay repeats updates, but not their claims, so its own order decided the positions. The replayed `FEEDACK` of the real winner was refused.

**Fix.** No position is decided until `accept-loss`. Meanwhile, the `FEEDACK` of a key that meets the threshold is logged with a claim just above the watermark of the
suspension, so it ranks after the decided keys and before all others. Those claims rank in the order of their commands. The rule is that of a replayed update to a closed
key, which `loss_hold.rs` models: the stream is globally admitted, and its origin has not applied the acceptance. It needs no new record, and also works under `logs_lost`.

**Limit.** `FEEDACK` names no position. If the payer has paid position 2 and never seen position 1, the former's key moves up. It is still paid once.

**Tests.** `backup/replay_gives_race_position_twice`, `crates/store/tests/store/replayed_positions.rs`, and two mutations.
