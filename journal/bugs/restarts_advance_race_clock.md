# Restarts advanced the hybrid clocks

**Found by** an independent tester (a model).

**Symptom.** With correct wall clocks, 11 to 17 link failures with restarts moved one side of a partition 0.8 s ahead. Its finisher lost to a later one.

**Cause.** A replica adds part of the shortest round trip to a peer's reading. The first probes after a start all waited for one connection, so their shortest
round trip was long, and only on the way out. Every peer adopted the excess, and nothing takes it back.

**Fix.** The delay is added only after five round trips to that region of which none overlapped another.

**Cost.** For those first probes, a starting replica's clock is one network delay behind, which can add that delay to a seal.

**What remains.** A route whose outward delay is always over 9/16 of the round trip still makes a replica's estimate too high.

**Tests.** `races/restarts_advance_race_clock` and `probes_that_waited_for_one_connection_do_not_advance_the_clock`.
