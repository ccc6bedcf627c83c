# A retirement overtook the loss of a region

- **Found** by a developer (a model), by reading the code.
- **Symptom:** `schema retire` waited for a region, which was then declared destroyed. The keyspace refused the replay of that region's updates, so their prizes were lost.
- **Cause:** the declaration completed the barrier, and `RetireKeyspace` was proposed before the region's streams had closed with a loss.
- **Fix:** like a seal and a move, a retirement waits while a stream of a removed origin is open.
- **Cost:** none.
- **Test:** `retirement_waits_for_the_lossy_close_of_a_destroyed_region`.
