# The loss of a region undid `accept-loss`

- **Found by** an independent tester (a model).
- **Symptom:** after a power loss and the destruction of that region, the hold of the restore was back. A final round of another
  home region accepted a rival value, and ended in a conflict.
- **Cause:** the release key of the hold is an ordinary update, which other regions have in memory only.
- **Fix:** once that key is final, `accept-loss` records its timestamp in the catalog (`SetHoldEnd`), which every region logs.
  Only that change ends the hold.
- **Cost:** `accept-loss` takes one more catalog change, and must be repeated if it is interrupted. A cluster that 0.2.0
  restored keeps the old rule.
- **Tests:** `tests/faults/recovery/lost_region_undoes_accept_loss.py`,
  `hold_with_a_logged_end_ends_only_with_it_and_even_without_its_release_key`.
