# Each forwarded SEAL took a round trip

**Found by** an independent tester (a model).

**Symptom.** Outside the home region, a pipeline with a `SEAL` after each of 64 fills ended with `REFUSED` for most commands.
Release 0.2.0 acknowledged all.

**Cause.** The fix of [new_writer_expired_after_heal](new_writer_expired_after_heal.md) blocked every update behind a forwarded
`SEAL`, although only the increment of an unknown writer takes another route.

**Fix.** Only such an increment is blocked.

**Cost.** None.

**Tests.** `ordering/repeated_seals_are_forwarded_one_by_one` and `updates_after_a_forwarded_seal_go_to_the_home_region_with_it`.
