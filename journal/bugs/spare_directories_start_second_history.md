# K12: spare directories started a second history

- **Found by** an earlier review, as known issue K12. An independent tester (a model) reproduced it.
- **Symptom:** a copy of the cluster directory from before the first start, or spare replica directories of 0.1.0, became ready
  under the same cluster ID without `bootstrap`. A round that was final as `a` became final as `x`.
- **Cause:** a replica used any permit that it found. It also stored the right to vote in `identity`, where 0.1.0 had put it at `init`,
  and where it outlasted the loss of the log and the checkpoint.
- **Fix:**
  - A permit records the device, the inode and the birth time of its file, and the boot ID. A replica uses only a permit that still
    has all four, so a copy of the directory or of the whole disk needs `bootstrap`.
  - The field in `identity` is ignored. The permit file stays until the region has started, and the replica deletes it before it
    acknowledges an update.
- **No fix exists** if an operator runs `bootstrap` on a copy of unused permits while no replica of the first history is reachable: every input
  then equals that of a first start. The same holds for a snapshot that is rolled back in place without a reboot, and only requiring
  `bootstrap` of every local cluster would prevent that.
- **Cost:** `bootstrap` is needed after a reboot between `init` and the first start, and for unused permits of 0.2.0. A cluster of
  0.1.0 that never started must be initialized again.
- **Tests:** `tests/faults/membership/spare_directories_start_second_history.py`, and `copies_of_the_permits_start_no_region_without_bootstrap` in
  `crates/latchdb/tests/server/bootstrap.rs`. The script used to start the original 0.1.0 directories with the new release, which
  cannot tell them from the spare ones. It now starts them with 0.1.0, and has no fallback to `bootstrap`.

`membership/bootstrap_of_copied_permits_starts_second_history` shows the part that is open, and is expected to fail.
