# `check-restart` passed while a peer could not mirror

- **Found by** an independent tester (a model).
- **Symptom:** one of three replicas had a full log. The check passed at another, after whose stop the region refused updates.
- **Cause:** `find_restart_blocker` ignored `can_mirror`, which is also false for a replica that is shutting down.
- **Fix:** a holder that cannot mirror blocks the restart.
- **Test:** `membership/check_restart_ignores_full_peer_log`.
