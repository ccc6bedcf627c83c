# A pause made a state delta wait 10 s for a lost request

- **Found by** `survives_random_overlapping_faults`, once, on an overloaded machine: the digests were equal after 10.3 s. It was a regression of the fix for
  [slow links](slow_link_stalls_state_delta.md).
- **Symptom:** us-3 was paused for 6 s during a download. The delta was complete exactly 10 s after it resumed.
- **Cause:** the stall timeout follows the interval between groups. The first group after the pause gave the longest timeout, and a request had been lost meanwhile.
- **Fix:** an interval starts again when the process has paused, or while the source is unreachable. There is no cost.
- **Still open:** in the same run, a second delta waited 5 s at its `InstallGate` for entries of a region that the first had paused. Seed 1093000458 at `9316aef8` shows such
  a wait too, with a cache of 1.3 kB. It belongs to the [slow repairs](slow_repairs_in_schedules.md).
- **Test:** `pause_of_a_receiver_does_not_delay_the_repetition_of_its_lost_requests`, which took 7.2 s without the fix, and must take under 5 s.
