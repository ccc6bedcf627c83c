# The renewal of an incarnation stalled seals after one failure

- **Found by** the simulator, as seeds 12000296, 12002519 and 12003034 at `c252d9e` (`seals_stalled`), and by an independent tester (a model).
  It was a regression of `26bccce`, and in no release.
- **Symptom:** one replica failed, and no key became final until it returned.
- **Cause:** a second or more after a failed write or a deposit, a process takes a new incarnation, if the other holders seem to work. One had just
  failed. The renewal counted as a restart, so the `Close` of their streams needed all three holders.
- **Fix:** the process has lost no record of its previous incarnation, so it still votes and proposes as that holder, until a write fails.
  The models need no change, since their incarnation is a process with its memory.
- **Tests:** `availability/rotation_after_silent_failure_refuses_fills`, `seals_resume_after_a_failure_during_the_rotation_of_an_incarnation`.
