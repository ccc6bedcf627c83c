# A region stayed stopped if only the lost disks had recorded its start (K23)

- **Found by** the simulator, which counted it as `stall.lost_genesis_close`. Nine of 3,876 schedules with a double loss reached it.
- **Symptom:** the region refused updates with `region_not_started`, although it had data.
- **Cause:** emptied founders have no permit, and only the removal of one made the ballot forced. Only an update in an open stream
  counted as proof of the start. A replica that had seen the lost history's ID in a message also dropped all messages of the second one.
- **Fix:** any stream with an update, or with a watermark beyond the genesis stream, proves the start, and every member then votes. The
  successor's ID keeps the history's ID, if a member still knows that. Without any proof, `latchdb bootstrap` starts the region.
- **Cost:** none.
- **Test:** `region_starts_again_if_only_its_lost_initial_members_had_the_genesis_close`.
