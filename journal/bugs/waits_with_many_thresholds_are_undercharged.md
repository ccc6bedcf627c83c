# Waits with many thresholds take more memory than they are charged

**Found by** an independent tester (a model).

**Symptom.** By a tester's measurement, a wait with 128 thresholds used eight times its charge, so the 512 MiB for waits did not
bound them.

**Cause.** A wait was charged its packed size, but each threshold also has a watch.

**Fix.** A wait is charged 80 bytes for each threshold that its size allows, up to 128.

**Cost.** Fewer large waits fit into the budget.

**Tests.** `charges_a_wait_for_the_watch_of_each_threshold`. The resident size was not measured again.
