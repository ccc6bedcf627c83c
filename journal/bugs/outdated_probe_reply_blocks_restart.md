# An outdated probe reply blocked `check-restart` at a learner for good

- **Found by** the simulator, as seed 512234 at `297f2a2` (`streams_not_replaced`).
- **Symptom:** in a healthy region of 17, a learner kept reporting that a stream could not be closed without it.
- **Cause:** the other mirror's last reply had named the origin as unreachable. An origin's reports then replaced the probes between the two learners, and have no such list.
- **Fix:** a holder whose last reply has named an unreachable member is probed directly.
- **Tests:** `outdated_reply_of_another_mirror_does_not_block_the_restart_of_a_learner`.
