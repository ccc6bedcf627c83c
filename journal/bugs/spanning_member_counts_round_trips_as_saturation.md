# A spanning member took its waits for other regions for a saturated engine

- **Found by** `seals_are_normal_from_two_seconds_after_the_cut_of_a_site`: a seal in the second second of a cut took 1,064 ms, against a limit of 1,000.
- **Cause:** since [scans yield to queued updates](../overload-tuning.md), a wait of 10 ms in the update queue slows background work. At a spanning member, updates also wait there
  while the engine is idle. Without that signal the seal takes 672 ms, as it did before. I did not trace the steps in between.
- **Fix:** a spanning member ignores its queue's delay. Its backlog of joins still counts.
- **Limit:** the test is sensitive to which packets are lost. With other seeds, 1 of 30 exceeded the limit before the change that broke it, and 2 of 40 after.
  So the fix may only have restored a fortunate schedule. It was not measured on real processes.
