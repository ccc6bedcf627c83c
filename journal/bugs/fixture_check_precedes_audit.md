# The check of a fixture read the alarms before the audit had ended

- **Symptom:** `upgrade/wire_version_5_data_opens_whole` failed once, with the alarm `single_copy` after a restart of all three replicas.
- **Measurement:** with 24 clusters on six cores, that alarm was up at the first reply after 87 of 530 starts of release 0.3.0, and after 73 of 525
  starts of `3219d46`. Each time, every replica reported `two_copies` and no alarm within 0.53 s.
- **Cause, by reading:** a replica is ready once it reaches one peer. An audit that lacks the report of the other peer can find only one reachable copy, which is what
  the alarm means. The next audit clears it.
- **Change:** the test was wrong to forbid that. It still forbids every other alarm at the first reply. It now also requires `two_copies` at every replica within 5 s,
  and no alarm after that. A copy that is really lost, and repaired within that time, now passes.
- **Later:** that cause was wrong, and the check is strict again. See [the bug](first_audit_raises_false_single_copy.md).
