# K27: a region that restarts just after another is cut off refuses global rounds

- **Found** in the work on [outages](../slow-is-failed.md).
- **Symptom:** every replica of a region restarts within about 12 s of a silent loss of another region. Until that returns, the region refuses updates to
  sealable keys without a home region. Other updates and [home rounds](home_updates_refused_during_region_cut.md) continue.
- **Cause:** its streams have announced a watermark past batches of the other region that it had only in memory.
- **Fix:** the [`remote-N` files](crashed_survivors_forget_lost_region.md) keep those batches, which are [synced before they are applied](survivors_with_slow_disks_forget_lost_region.md).
  The refusal remains if those files are lost. It ends when the other region returns or is declared destroyed.
- **Why it must refuse then:** with that watermark, the other region may have made any key final, and paid. The restarted region cannot tell which. An
  acknowledged `FILL` of such a key would be missing from its final value.
- **Proof that no key is safe:** take any open key k, and two executions in which eu syncs no batch of us before it announces its watermark. In the first, us
  closes k, receives that watermark, and answers `FINAL k`. In the second, us closes another key in a batch with the same timestamp. The cut and the restart follow
  in both. The disks of eu are then equal, and it receives the same messages, so it answers a `FILL` of k alike. In the first, `OK` is wrong. Since k was arbitrary,
  eu must refuse every such key in both.
- **Failed attempt:** an earlier checkpoint
  only narrows the window, and made short cuts write checkpoints when it was tried.
- **Scripts:** `availability/region_restart_in_cut_refuses_rounds` and `availability/region_without_remote_entries_never_recovers`. `availability/region_without_remote_entries_refuses_rounds` cuts the power right after a seal.
