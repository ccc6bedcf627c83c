# After a restore of shards, a group without backfill misses the later rounds

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** The repeated `schema apply --no-backfill --earlier-updates-replayed` of an `outcome` trigger times out in shard 0, and is sent to no
other shard. It succeeds only after `accept-loss`, and the other shards then skip every replayed round, so their events are never delivered.

**Cause.** `Store::list_activatable_groups` in `crates/store/src/feed/activation.rs` delays the activation until `accept-loss`. `change_schema` in
`crates/latchdb/src/schema_change.rs` waits for that activation in shard 0 before it adds the group elsewhere.

**Fix.** The activation no longer waits for `accept-loss`. The lost cluster had made every earlier closed key final when it activated the group, so
the restored one acknowledges the events of closed, unmarked keys before they fire. The search has a cursor, which returns to the close
timestamp of any key that is changed or loaded behind it.

A disputed round fires `decided` only with its ruling, and `RULE` needs a final key. So a ruling that preceded the group is repeated after it,
and delivered the skipped event. Until `accept-loss`, a closed round in conflict now accepts the `FEEDACK` of a `decided` trigger, which the manual asks for.

**Rejected.** Leaving the group inactive while the command succeeds: a repeated update of an old round would mark it as new, and no move could follow.
Accepting `RULE` before `accept-loss`: it could get no reply until then.

**Cost.** One comparison for each change of a closed key that has a trigger. If a round is complete before the repeated command and disputed only
afterwards, the group skips its `decided` event.

**Tests.** `shards/replayed_no_backfill_skips_later_rounds`, and the store tests `group_without_backfill_skips_the_closed_keys_of_a_suspension_in_any_order_of_arrival`
and `group_without_backfill_after_a_restore_skips_a_ruling_only_if_it_is_acknowledged_or_in_the_backup`.
