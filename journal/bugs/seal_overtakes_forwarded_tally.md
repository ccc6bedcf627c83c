# A SEAL overtook a forwarded TALLY of a cold key

**Found by** an independent tester (a model).

**Symptom.** Outside the home region, `TALLY k e` and `SEAL k` in one pipeline ended with `SEALED` for the event, which the final
total lacks.

**Cause.** `RequestOrder` assumes that the updates of a key go to the home region together. The `TALLY` needed only the stub and
left at once, while the `SEAL` waited for a load, and left alone.

**Fix.** An update that the home region validates is forwarded without a load.

**Cost.** None.

**Tests.** `ordering/seal_overtakes_forwarded_tally` and `updates_of_a_cold_key_go_to_its_home_region_together`.
