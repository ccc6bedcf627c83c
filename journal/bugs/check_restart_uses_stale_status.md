# `check-restart` passed for a second after a peer had died

- **Found by** an independent tester (a model).
- **Symptom:** 0.2 s after a silent death the command passed, and the replacement of that replica's disk lost 100 wins.
- **Cause:** the status rested on probe replies that stay valid for `failure_timeout_ms`.
- **Fix:** the status has `peer_status_age_ms`, and the command passes only if every report is from after its own start.
- **Cost:** the command takes at least 0.3 s, and in a large region one probe interval.
- **Limit:** `latchdb_safe_to_restart` has no start, so it describes the last second. A replica of 0.2.0 reports no age.
- **Tests:** `membership/check_restart_uses_stale_status`, `restart_is_blocked_while_a_member_of_the_own_failure_group_is_unreachable`.
