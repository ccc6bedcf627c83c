# A restarted replica refused the rounds of its home region during a cut

- **Found by** an independent tester (a model).
- **Symptom:** a region restarted just after another was cut off. Each replica that restarted again was never admitted during the cut, and
  refused `FILL` even in a keyspace whose home is its own region.
- **Cause:** `Closer::is_admissible` demanded the highest global watermark that a running peer announced. The peers had inherited it from
  before the restart, and none of them could reach it.
- **Fix:** a peer's global watermark counts for admission only while that peer has reached it. This is policy: the admitted stream
  inherits the watermark, and `OwnStream::is_admitted` still refuses global rounds until its origin has reached it.
- **Rejected on paper:** comparing only with the admitting replica's own watermark. Two origins that both lack what their mirror has
  would then admit each other's streams as fast as the mirror closes them.
- **Cost:** none.
- **Tests:** `availability/home_updates_refused_during_region_cut`, and
  `replica_that_restarts_after_its_region_during_a_cut_accepts_rounds_of_its_home_region` in the simulator.
