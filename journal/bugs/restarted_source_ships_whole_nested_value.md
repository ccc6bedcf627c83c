# A restarted source ships a whole nested value

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

- **Symptom:** After one new member in each of ten nested sets, a replica downloads 19.2 MiB instead of 0.2, for a `record` and for a `map(set)`.
- **Promise:** B6.
- **Trigger:** The sources checkpoint and restart during a cut. The script lowers the threshold of state deltas.
- **Runs:** 3 of 3 fail, each for both types. One more run failed in its setup, which now retries. With `CONTROL=1`, 0 of 2.
- **Cause:** A checkpoint divides only the top level of a value by stamp (store/src/snapshot/scan/snapshot.rs), according to the journal.
- **Other places:** `repair/evicted_key_is_shipped_whole`.
- **Fix (a guess):** Descend into fields and map values in each pass.
