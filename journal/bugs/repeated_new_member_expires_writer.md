# Increments of one new member count as several members of a race

**Found by** an independent tester (a model).

**Symptom.** In a race on a member count, thousands of increments of one new member in one request get `EXPIRED`.

**Cause.** `FinisherOrder` counted each increment of a member that the store lacks as a new member. It took the key for a
finisher, and blocked the increment, while later sequences of its writer went on.

**Fix.** It counts distinct paths.

**Tests.** `counters/repeated_new_member_expires_writer`.
