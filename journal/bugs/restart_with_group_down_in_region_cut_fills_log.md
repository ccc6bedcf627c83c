# One crash stops updates, with a group down during a region cut

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

- **Symptom:** Four of six replicas run in two failure groups, and refuse every update with `log_full`, for the 20 s of the check.
- **Promise:** B1, B10, G14, R8. This known issue had only a simulated test, of its other trigger.
- **Trigger:** Another region is cut off, a failure group fails, and one more replica restarts 8 s later. The script lowers `log_limit_bytes`.
- **Runs:** 3 of 3 fail. With `CONTROL=1`, 0 of 2.
- **Cause:** The change of the tie loser is a catalog change (replication/src/replicator/voters.rs), which cannot become final during the cut. The
  restarted replica's peers are then no majority, so it never votes on truncation.
- **Other places:** Every other voter change waits for other regions too.
- **Fix (a guess):** Decide voter changes within the region.
