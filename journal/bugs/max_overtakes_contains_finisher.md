# A `MAX` overtakes a forwarded `INCRBY` in a race on `contains`

**Found by** an independent tester (a model).

**Symptom.** As [max_overtakes_counter_finisher](max_overtakes_counter_finisher.md), with `contains` for the member count.

**Cause.** That fix recorded only the updates that add a counted member.

**Fix.** It records every update that finishes a key.

**Tests.** `wrong/max_overtakes_contains_finisher`.

**Later,** the promise of pipeline order [was withdrawn](../race-order.md), and this fix deleted. `races/finisher_on_other_route_ignores_token` replaces the script.
