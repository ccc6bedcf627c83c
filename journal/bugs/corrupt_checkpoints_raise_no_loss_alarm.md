# Two corrupt checkpoints lost updates without `logs_lost`

- **Found by** an independent tester (a model).
- **Symptom:** two replicas with truncated logs discarded corrupt checkpoints. All three served an empty store, and reported `two_copies`.
- **Cause:** `load_state` chose the log ID before it loaded the checkpoint, although a checkpoint replaces the truncated part of the log.
- **Fix:** a corrupt checkpoint, and a record that cannot be decoded, give the log a new ID too.
- **Cost:** corrupt checkpoints at two holders need `accept-loss` even if their logs still had everything.
- **Tests:** `recovery/corrupt_checkpoints_raise_no_loss_alarm`, `start_that_fails_after_any_disk_operation_hides_no_damage`.
