# The losers of a race never left memory

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 16 MiB, only the 10 winners were evicted, and new keys were refused after 260,000.

**Cause.** Eviction assumed that a key which meets a trigger wins its race, and waited for the acknowledgement of an event that never fires.

**Fix.** A trigger whose positions are all decided for other keys does not keep a key in memory. The sweep of a new group does not load such a key.

**Tests.** `cold/race_losers_never_leave_memory` and `only_the_winners_of_a_decided_race_stay_in_memory`.
