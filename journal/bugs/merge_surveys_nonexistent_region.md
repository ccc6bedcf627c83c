# A merge surveyed a region that does not exist

- **Found by** the simulator, as seed 22065173 of release 0.3.0 (`accept_loss_failed`).
- **Symptom:** after two lost disks, `accept-loss` never succeeded.
- **Cause:** the request for a marker names a region that does not exist, because every source dominates there. The first member took it for a
  stalled region, and surveys only one at a time.
- **Fix:** only existing regions are surveyed.
- **Tests:** `only_an_existing_region_is_surveyed_for_a_merge`.
