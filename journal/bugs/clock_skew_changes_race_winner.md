# One wrong wall clock changed the winner of a race

**Found by** an independent tester (a model).

**Symptom.** In a partition, one replica started with its wall clock 60 s ahead. A win that its region then acknowledged lost to one that the
other region acknowledged 5 s later.

**Cause.** `HybridClock` started from the wall clock, and every peer adopted any higher reading.

**Fix.** A starting replica takes the time of the first serving peer that answers a probe, and discards its wall clock. No peer adopts the
reading of a replica that does not serve. If nobody serves, the starting replicas take the lower median of their wall clocks. A replica
serves only once its clock is set. A probe reply already shows whether its sender serves, so the protocol is unchanged.

Rejecting jumps beyond a bound was not built: a timestamp must exceed every applied one, so a peer cannot refuse a committed batch's.

**Cost.** The first replicas of a cold start wait for each other's probe replies. The hybrid clock no longer follows a wall clock that is
corrected forward, until a region starts with no serving peer. It is used only for order.

**What remains.** Two sides of a partition exchange nothing, so only their clocks can order their finishers. The order is wrong if a cut-off region
starts as a whole and the lower median of its clocks is wrong, which takes one slow clock if only two replicas start. A monotonic clock that
jumps forward looks like a pause to its process, and still moves its peers. A replica of 0.2.0 adopts any reading.

**Tests.** `races/clock_skew_changes_race_winner`, and `scripted::probes` in the simulator, with the mutation `starting_peer_moves_clock`.
