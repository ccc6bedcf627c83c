# A merge of two states waited until no blocked member was paused

- **Found by** the simulator, as seed 6808 at `c252d9e` (`accept_loss_failed`).
- **Symptom:** after two lost disks, the region refused updates for over 20 s, and `accept-loss` did not finish.
- **Cause:** a merge needs successive surveys in which no member can apply another update. A member reported a stream that waits for a lost `Close` as blocked
  only while its region was not paused. Two such members paused it in turn, for state deltas that no source could supply.
- **Fix:** the inbox tracks the blocked streams of a paused region too.
- **Tests:** `stream_that_waits_for_a_close_is_blocked_also_while_its_region_is_paused`.
