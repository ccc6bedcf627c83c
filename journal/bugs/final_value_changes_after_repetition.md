# A repetition changed a final value after a loss (K6)

**Found by** the project itself, as known issue K6. An independent tester (a model) wrote its script.

**Symptom.** Region us was lost. ap-1 had logged a repetition of its last update, and was cut off from its mirrors. eu-1 replied
`FINAL` 10, and after the heal 99.

**Cause.** A repetition is logged even after its stream has shown a watermark past the close timestamp. Once the original was lost, that
record changed a key that finality had passed.

**Fix.** The lost stream had not shown such a watermark before the original, so its [hold](closed_key_refuses_replay.md) covers the key. That hold
now ends only once its acceptance is final, which needs a later batch or the `Close` of the stream with the repetition.

**Rejected.** Not logging repetitions to closed keys: each would wait for a copy of the original, and time out in every partition.

**Cost.** That of K9. It needs wire version 5.

**Tests.** `recovery/final_value_changes_after_repetition` also holds through the [earlier checkpoint](survivor_forgets_yes_of_lost_region.md) alone.
`repetition_of_a_lost_update_does_not_change_a_final_value` crashes the survivors before that.
