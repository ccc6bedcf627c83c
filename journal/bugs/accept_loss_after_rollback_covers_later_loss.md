# `accept-loss` for a rollback gives up a later loss of the same disks

- **Found** by an independent tester (a model), in the fix of [`accept_loss_covers_later_loss`](accept_loss_covers_later_loss.md).
- **Symptom:** two disks were rolled back, which raised `logs_lost`. While `accept-loss` waited at its prompt, the same disks were lost. The command
  accepted that loss too, and a key became final with 10 instead of the acknowledged 99.
- **Cause:** `is_loss_named` in `crates/replica/src/recovery/loss_ids.rs` accepts every stream that shares a pair of logs with a displayed one.
  A rolled-back disk keeps its log ID, so the streams that open after the rollback have the same pairs.
- **Fix:** the IDs name pairs of processes. A lost stream has an ended process in each pair, so no later stream shares one.
- **Cost:** the command fails once more if an older stream of the same logs is found lost only after its start.
- **Test:** `recovery/accept_loss_after_rollback_covers_later_loss`.
