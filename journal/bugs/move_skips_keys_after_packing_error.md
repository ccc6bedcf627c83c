# A move skipped the keys of a step that could not be packed

- **Found by** an independent tester (a model), by reading.
- **Symptom:** none was seen. An acknowledgement of a key without a value can be too long for the destination, and the check
  before the copy reads only values.
- **Cause:** `read_moved_keys` advances its cursor before it packs an update. After an error, the next step continued from
  there.
- **Fix:** such an error cancels the move.
- **Cost:** none.
- **Tests:** `move_is_cancelled_if_an_update_of_its_copy_exceeds_a_limit` in the simulator.
