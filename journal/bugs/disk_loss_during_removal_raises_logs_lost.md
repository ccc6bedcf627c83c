# One disk that fails during a removal raises `logs_lost`

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

- **Symptom:** The removed replica had stopped gracefully, and nothing is lost. `logs_lost` follows, and `schema seal` gets `ERR` until `accept-loss`.
  Rounds still became final.
- **Promise:** G9, G17, O3. docs/guarantees.md admits it.
- **Trigger:** A witness's disk stops syncing before or during the command, and is replaced. The interval between the checks then lasts as long as the
  disk hangs.
- **Runs:** 4 of 4 raise the alarm. With `CONTROL=1`, 0 of 2.
- **Cause:** The first check fences nobody, so `Removals::run_timers` (replica/src/membership/removal.rs) must assume that the witness has committed
  with the removed replica since, and calls `record_lost_pair`.
- **Other places:** `membership/failed_remove_takes_effect` has the same root.
- **Fix (a guess):** Fence first. A witness that cannot sync then fails the command before it changes anything.
