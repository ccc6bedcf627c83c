# No merge started after a replica was added to an earlier region

- **Found by** the simulator, as seeds 22058756 and 22060661 of release 0.3.0 (`accept_loss_failed`).
- **Symptom:** after two lost disks, survivors that each had batches of their own never converged, and `accept-loss` never succeeded.
- **Cause:** a survey counted as complete when the members, in the order of their regions, equalled the reporters, in the order of their IDs.
  Those orders differ after an addition to any region but the last.
- **Fix:** the two are compared as sets.
- **Tests:** `survivors_merge_their_states_after_an_addition_to_the_first_region` in the simulator.
