# A new group stopped getting cold events while another new group had no consumer

**Found by** an independent tester (a model).

**Symptom.** `payer` got about 37,000 of 60,000 events, and then empty pages for good.

**Cause.** The store had one sweep, which paused on the backlog of the keyspace's newest group. `FEED` gave empty pages during a
pause.

**Fix.** Each group has its own sweep, paced by its own backlog, and gets `LAGGING` instead of an empty page until that is
complete. Groups share a trigger's events, so one sweep fills the other group's backlog too. Eviction may therefore remove a key
that only a group with an incomplete sweep and a large backlog still needs. That repeats its sweep, and restarts its cursors.
`swept_group_count` keeps its meaning, so no format changes.

**Cost.** Groups that are added together each scan the cold files. A slow group can get an unacknowledged event twice. While one
shard has no consumer, the others of its group get `LAGGING` once the backlog is at the limit.

**Tests.** `feeds/backfill_waits_for_other_group`, `new_groups_get_their_cold_events_in_either_order_and_across_a_restart`, and
the mutation `defer_event_without_sweep`. `new_group_gets_every_cold_event_without_holding_them_all` read until an empty page
during a pause, which was the bug. It now requires all events before the first empty page.

Pacing one sweep by the slowest group would have been honest, but not independent. Pacing it by the fastest fills memory.
