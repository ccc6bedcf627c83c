# An evicted key is shipped whole

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

- **Symptom:** After one new member in each of ten sets of 2 MB, a replica downloads 10 to 12 MiB instead of 0.2.
- **Promise:** B6.
- **Trigger:** A large key changes during a cut, and is evicted before the heal. The script lowers the thresholds of eviction and of state deltas.
- **Runs:** 4 of 4 fail. With `CONTROL=1`, 0 of 3.
- **Cause:** A cold record has one stamp (store/src/cold/record.rs), so the scan cannot select its changed part.
- **Other places:** The event IDs of a tally, which are evicted while the key is open (not run).
- **Fix (a guess):** Write a large cold value in passes by stamp, as a checkpoint does.
