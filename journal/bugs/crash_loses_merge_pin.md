# A crash lost the pin on which a merge relied

- **Found** as a lead about [the merge of three states](concurrent_states_never_converge.md), and reproduced in the simulator. It was not run on real processes.
- **Symptom:** the pinned member crashed just after the first merge, and 30 s later not every survivor served.
- **Cause:** it had reported a pin that was only in its memory. By reading, it could then also adopt the result although its own counter column was greater.
- **Fix:** a member answers a survey only once its checkpoint has its pins.
- **Cost:** a merge that needs a pin waits for a checkpoint of that member.
- **Test:** `merge_dependency_outlasts_a_crash_during_the_merge_that_relies_on_it`.
