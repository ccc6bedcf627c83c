# The timeouts of a mixed pipeline added up during a partition

**Symptom.** While a region was cut off, 4 to 35 of 100 pipelines of 150 mixed updates got their last reply after over 6 s, and the slowest after 9.1 s.
The promise is 5 s. Release 0.3.0 has the same bug.

**Cause.** A connection holds a group of updates that conflicts with one in flight, and adds all later updates to it, so that they share one timeout. A `FEEDACK`
instead stopped the reading of commands, in case its keys did not fit that group. Each one therefore started a new group with a new timeout.

**Fix.** It stops the connection only if it does not fit. The slowest pipeline then took 4.5 s, in each of three runs.

**Method.** Deleting random updates from a slow pipeline had found nothing. Printing the time of each reply showed steps about 20 commands apart, which is the frequency of `FEEDACK` in the script.

**Test.** `ordering/mixed_pipeline_timeouts_add_up`.
