# A region accepted updates after a failed `bootstrap`

- **Found by** an independent tester (a model).
- **Symptom:** `bootstrap` failed because a founder was down. The other two then acknowledged updates, and cleared their alarm.
- **Cause:** the refusal ended with the permit, not with the start. Such updates belonged to no history.
- **Fix:** `find_refusal` refuses until the `Close` of the genesis stream is applied. `find_local_refusal` is unchanged, because it also
  decides the roles, and the proposer needs a stream. The alarm stays while a founder is unreachable.
- **Cost:** a new region refuses updates for the few round trips of that `Close`.
- **Tests:** `tests/faults/membership/failed_bootstrap_accepts_updates.py`, and `region_refuses_updates_until_its_last_initial_member_has_voted` in
  `tools/simulator/src/scripted/history.rs`.
