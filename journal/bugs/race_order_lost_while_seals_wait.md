# Finishers lost their order while no stream was counted

**Found by** an independent tester (a model).

**Symptom.** One replica was down and another had restarted. Ten players finished, each with `OK`. After further restarts, the last three won.

**Cause.** An origin whose stream is not counted logs no claim, but accepted every win. The order was then only in memory, and a start
entered the keys in table order.

**Fix.** Such an origin defers an update that would finish a key in a race with a free position, and refuses it after 1 s. It previews the update on the
key's value, and adds what its own unapplied updates can contribute. It accepts every other update.

Storing the order in checkpoints would not do: the other side of a partition can decide positions without an uncounted stream.

**Cost.** While an origin's stream is not counted, the finishing update gets `REFUSED`, and each update to a keyspace with an open race copies part of
its key. No format changes.

**What remains.** Two such origins can each accept a part of what a key lacks, before either has applied the other's. An origin that has both parts
when it replies [does not acknowledge](race_position_lost_after_acknowledgement.md) its own. Otherwise the key finishes once a counted origin has both, like a key
whose updates are split by a partition.

**Tests.** `races/race_order_lost_while_seals_wait`, `uncounted_origin_defers_only_the_update_that_would_finish_a_key_of_any_type`, and
`uncounted_origin_refuses_only_the_lap_that_would_finish_a_key`, with the mutations `finish_on_uncounted_stream` and `finish_with_unapplied_updates`.
