# The timeouts of pipelined updates to a closed key add up (open)

**Found by** an independent tester (a model).

**Symptom.** While seals wait, each pipelined pair of a late update and a query of its key delays the later replies of the
connection by 3.5 s.

**Cause.** An update is held until the earlier query of its key is answered, and its timeout starts then.

**Fix.** None has been tried. The time of arrival could go with a group of updates, as it does with queries.

**Tests.** `promise/pipelined_late_update_timeouts_add_up`, which is expected to fail.
