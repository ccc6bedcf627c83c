# K27: a region that restarts just after another is cut off refuses global rounds

- **Found** in the work on [outages](../slow-is-failed.md). It is partly open.
- **Symptom:** every replica of a region restarts within about 12 s of a silent loss of another region. Until that returns, the region refuses updates to
  sealable keys without a home region. Other updates and [home rounds](home_updates_refused_during_region_cut.md) continue.
- **Cause:** its streams have announced a watermark past batches of the other region that it had only in memory.
- **Partial fix:** the [`remote-N` files](crashed_survivors_forget_lost_region.md) keep those batches. The refusal remains if the region crashes before it has
  written them, which normally takes 0.1 s, or if those files are lost. It ends when the other region returns or is declared destroyed.
- **Why it must refuse then:** with that watermark, the other region may have made any key final, and paid. The restarted region cannot tell which. An
  acknowledged `FILL` of such a key would be missing from its final value.
- **Proof that no key is safe:** take any open key k, and two executions in which eu syncs no batch of us before it announces its watermark. In the first, us
  closes k, receives that watermark, and answers `FINAL k`. In the second, us closes another key in a batch with the same timestamp. The cut and the restart follow
  in both. The disks of eu are then equal, and it receives the same messages, so it answers a `FILL` of k alike. In the first, `OK` is wrong. Since k was arbitrary,
  eu must refuse every such key in both.
- **Considered, and not built:** the only way out is not to forget, so two failure groups of every region would have to sync each sealable batch of
  every other region before its origins pass it. That adds a sync to every seal, and multiplies the logs by the number of regions. An earlier checkpoint
  only narrows the window, and made short cuts write checkpoints when it was tried.
- **Scripts:** `availability/region_restart_in_cut_refuses_rounds` and `availability/region_without_remote_entries_never_recovers`. `availability/region_without_remote_entries_refuses_rounds` is expected to fail.
