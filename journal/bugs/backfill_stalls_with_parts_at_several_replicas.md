# A backfill stopped for good if the consumers of its parts read at different replicas

**Found by** an independent tester (a model).

**Symptom.** Three consumers, each at its own replica, got only `LAGGING` after a part of 200,000 events, although they had
acknowledged everything.

**Cause.** A sweep pauses while its group has many pending events. Each replica sweeps in another order, so each waited for
acknowledgements of events that the other parts' replicas had not loaded.

**Fix.** For 1 s after a consumer has found no pending event in its part, the sweep may add 3,072 more events. That passes the
count at which eviction defers them to a repetition of the sweep.

**Cost.** While memory is short and some part has no consumer, the sweep repeats for as long as the other consumers poll. That
reads and writes cold files.

**Tests.** `feeds/backfill_stalls_with_parts_at_several_replicas`.
