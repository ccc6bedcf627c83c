# The timeouts of a mixed pipeline add up during a partition

**Symptom.** While a region is cut off, 4 or 5 of 100 pipelines of 150 mixed updates got their last reply after over 6 s, and the slowest after 8.1 s.
The promise is 5 s. Without the partition, the slowest took 1.1 s. Release 0.3.0 gives the same times.

**Cause.** It is unknown. The times repeat closely, at 6.3, 7.0 or 8.1 s, so they are probably sums of timeouts.

**Attempts to reduce it.** Deleting random updates left slow pipelines of 30 and of 24. Both had a late update to a closed key, a `FEEDACK` that got
`LAGGING`, and increments whose writer belongs to another replica. The shorter one was not slow in a new cluster. Neither was any of 64 combinations of
those parts before a late fill. No fix was attempted.

**Test.** `ordering/mixed_pipeline_timeouts_add_up`, which is expected to fail.
