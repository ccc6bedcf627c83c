# Background loads stopped for as long as eviction was urgent

**Found by** a review of the code.

**Symptom.** From the code: under a load that keeps eviction urgent, a cold key that received an update was not loaded, so its events had no bound on
their delay. A unit test shows it.

**Cause.** `start_loads` started no background job while eviction was urgent and running, except for a waiting feed page.

**Fix.** Background loads may add half of the memory that eviction frees.

**Cost.** While such loads are queued, urgent eviction can be half as fast.

**Tests.** `background_load_finishes_while_eviction_stays_urgent`.
