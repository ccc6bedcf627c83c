# The restore procedure delivered events that `--no-backfill` had skipped

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** The manual had each `schema apply` before the replay, so every replayed update counted as later than the group.

**Fix.** Between a restore and `accept-loss`, the command refuses to add a group without backfill, until the operator states with `--earlier-updates-replayed` that the
updates before it have been sent. The manual has that order, also for `import --acknowledge-events`.

A refusal for the whole replay was rejected. The group would then come after all updates, and miss the prizes that the lost cluster had fired but not paid.

**Tests.** `feeds/repeated_no_backfill_delivers_old_event`. `no_backfill_during_hold` and `race_group_blocks_activation_in_hold` pass the new option, so that they keep their trigger.
