# A race without a group recorded no order

**Found by** an independent tester (a model).

**Symptom.** A trigger with `first` got its first group after ten players had finished. The three that finished last won.

**Cause.** A trigger has no effect until it has a group, so no claim was logged, and the backfill entered the keys in table order.

**Fix.** `init` and `schema apply` reject a new trigger with `first` and no group.

**Cost.** A schema file with such a trigger needs a group. A cluster that already has one still starts, restores and accepts that file. Its order was never recorded, so
the race begins with its first group.

**Tests.** `races/race_without_group_loses_order`, `rejects_invalid_or_changed_tournament_settings` and
`existing_race_without_a_group_still_loads_and_can_be_applied_again`.
