# Rulings bypassed the memory limit

**Found by** an independent tester (a model).

**Symptom.** 200 rulings with large values took every store to 96 MB under a limit of 16 MiB.

**Cause.** The validation of a ruling did not test the memory pressure, and a ruling never leaves memory.

**Fix.** At the limit, the first ruling of a round is accepted only if it has at most 4 KiB, so ordinary disputes can still be settled.

**Cost.** A larger ruling gets `OVERLOADED` until there is room.

**Rejected.** Accepting any ruling that names existing candidates. Those may be on disk, so their total has no bound.

**Tests.** `limits/rulings_bypass_memory_limit` and `only_a_small_ruling_is_accepted_at_the_memory_limit`.
