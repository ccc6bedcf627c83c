# The status said "accept updates and seal" while every round was refused

- **Found** by an independent tester (a model).
- **Symptom:** with one spanning member unreachable and another restarted, every `FILL` got `not_admitted`. No status field or metric showed it.
- **Cause:** the status asked only whether a spanning member was a working origin, and ignored its admission.
- **Fix:** `spanning.accepts_updates` needs an admitted origin. Without one, each sealable spanning keyspace is listed as refusing, with the reason
  `not_admitted`, which raises `LatchdbKeyspaceRefusesUpdates`.
- **Limit:** other regions still report nothing while an ordinary home region is not admitted.
- **Test:** the script of this name.
