# Two rolled-back disks raised no alarm after a restart with a deposit

- **Found by** an independent tester (a model), as a gap that [deposits](restart_with_replica_down_fills_log.md) opened in the
  [detection of rollbacks](two_old_disks_seal_round_again.md).
- **Symptom:** a replica had restarted gracefully while another was down. Later, its disk and a second were rolled back, and a final round sealed again with other values.
- **Cause:** the reserved incarnation had no process tag, so no stream that named it showed the rollback.
- **Fix:** the stopping process adds a tag for it to the file `log_id` before it sends the deposit. A successor whose file lacks that tag keeps its own incarnation.
- **Rejected:** letting the successor write the tag. If none takes the incarnation, as after the shutdown of a whole region, an intact disk would count as rolled back.
- A copy that is taken between that stop and the next start has the tag, so the successor [replaces it](failed_sync_hides_rollback.md) once its region is complete.
- **Tests:** `recovery/rollback_after_shutdown_record_seals_round_again`.
