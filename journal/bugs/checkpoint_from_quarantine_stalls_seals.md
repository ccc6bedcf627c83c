# The first recovery from quarantine in the runbook stalled all seals

- **Found by** an independent tester (a model). No release had it.
- **Symptom:** all replicas had quarantined their checkpoints and run on. With the checkpoints put back, no key became final, a later update was missing, and no alarm was raised.
- **Cause:** the procedure combined a checkpoint with a later log, in which its streams had been closed at a shorter length.
- **Fix:** the procedure gives every replica a new directory with only the checkpoint and its cold files. That is a known case, the loss of all logs, and raises `logs_lost`.
- **Test:** `recovery/checkpoint_from_quarantine_stalls_seals`.
