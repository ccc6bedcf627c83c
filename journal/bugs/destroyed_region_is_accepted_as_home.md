# A destroyed region was accepted as a home region

- **Found by** an independent tester (a model).
- **Symptom:** a region was declared destroyed, and added again under its name. `schema apply` and `schema move` accepted it as a
  `home_region`. A race there never fired, and a moved keyspace of rounds refused every update.
- **Cause:** the regional watermark of a destroyed region stays infinite, and the plans excluded only drained regions.
- **Fix:** `check_home_regions` rejects each proposed change that adds a keyspace, a move or a race with a home that has no members or an infinite
  watermark. It checks the changes and not the file, so a file that still lists an old keyspace of that region can be applied.
- **Cost:** none.
- **Tests:** `tests/faults/membership/destroyed_region_is_accepted_as_home.py`, and `destroyed_region_is_no_home_region_even_with_new_members` in
  `tools/simulator/src/scripted/member_changes.rs`.
