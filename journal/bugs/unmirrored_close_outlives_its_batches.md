# The `Close` of an unmirrored stream outlived its batches

- **Found by** the simulator, once it kept checking after a loss: seed 2013366, `accept_loss_failed`. It was not shown on real processes.
- **Symptom:** after a second double loss in one region, no replica could apply that `Close`, and seals stalled for good.
- **Cause:** a `Close` was superseded only if two holders had lost their logs. The stream of a region with one failure group has one holder.
- **Fix:** the loss of that one log is enough. **Cost:** none.
- **Test:** `close_of_an_unmirrored_stream_may_be_superseded_once_its_only_log_is_lost`.
