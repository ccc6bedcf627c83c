# An interrupted removal stays unconfirmed, and one lost disk then raises `logs_lost`

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

- **Symptom:** `replica remove` has succeeded, and one disk was lost and repaired. `logs_lost` follows, and `schema seal` gets `ERR` until
  `accept-loss`. Rounds still became final.
- **Promise:** G9, G17, O3. It is case (a) of the false alarms around a removal.
- **Trigger:** The replica that runs the removal crashes between its two checks, and is down while one disk is replaced. The simulator's seed 81003715
  is this bug: n2 loses power 50 ms after its first check, and n1 then loses its log.
- **Runs:** 4 of 4 raise the alarm. With `CONTROL=1`, 0 of 2.
- **Cause:** Only the process of the first check has `can_confirm` (replica/src/membership/removal.rs). A repetition starts in `Phase::SecondCheck`,
  succeeds, and confirms nothing, for good. `close_loss_records` then takes the removed log for a lost one.
- **Other places:** Any member that was unreachable during the removal can raise the alarm in the same way, by reading.
- **Fix (a guess):** Fence the leaving replica durably at each witness, check once, and log the confirmation with the removal.
