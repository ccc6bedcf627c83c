# A state delta over a slow link is abandoned again and again

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

- **Symptom:** 3 MiB that need 24 s have not arrived after 70 s, in which 8.8 MiB have crossed. Most heals take 30 s. Whether the failing ones end
  later is not known.
- **Promise:** B11, as far as the bandwidth allows. The journal's note is not stale.
- **Trigger:** A link of about 1 Mbit/s or less, and a backlog above the threshold of a state delta, which the script lowers. At 0.2 MiB/s, one run
  converged. At 0.05 MiB/s, a replay did not converge in 70 s either (3 of 3).
- **Runs:** intermittent, so one run that holds shows no fix. 2 of 13 heals fail (1 of 4 runs of the script), and one more took 68 s. With
  `CONTROL=1`, 0 of 5 heals. At 0.15 MiB/s, 5 of 5 finished, one in twice the time. At 0.05 MiB/s, 4 of 5 failed.
- **Cause:** `is_stalled` (state-transfer/src/download.rs) allows 1 s for a group of 256 KiB. Each stall requests the outstanding groups again, and
  the duplicates delay the rest. The log shows attempts of 4, 8, 16 and 32 s, each abandoned with `timeout`.
- **Other places:** The request of a delta also has a fixed 1 s, and times out behind the chunks of the previous attempt.
- **Fix (a guess):** Derive the timeout from arrival times, as replication/src/fetch/pace.rs does, and repeat no request to a supplier that delivers.
