# Adding a destroyed region again ended the audit of its old updates

- **Found by** an independent tester (a model).
- **Symptom:** the region was added under its old name, and not started. `check-restart` passed at the survivors while one disk had its updates.
- **Cause:** `list_owned_regions` covered another region only while it had no members, although the new ones had no data.
- **Fix:** a region whose three founders are removed stays owned until one of its members has opened a stream, and so has caught up, and reports
  two copies. That is derived from the members, so it holds after a restart with an empty disk.
- **Cost:** a replica that starts, or learns of a removal, while such a region is unreachable copies that region's updates before `check-restart` passes.
- **Not changed:** `may_truncate_region` has the same test for members. It truncates only what a majority has checkpointed, so two copies remain.
- **Test:** `membership/readded_region_data_is_not_audited`.
