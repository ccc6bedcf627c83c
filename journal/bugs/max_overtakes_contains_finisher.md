# A `MAX` overtakes a forwarded `INCRBY` in a race on `contains`

**Found by** an independent tester (a model).

**Symptom.** As [max_overtakes_counter_finisher](max_overtakes_counter_finisher.md), with `contains` for the member count.

**Cause.** That fix recorded only the updates that add a counted member.

**Fix.** It records every update that finishes a key.

**Tests.** `wrong/max_overtakes_contains_finisher`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/max_overtakes_contains_finisher`.
