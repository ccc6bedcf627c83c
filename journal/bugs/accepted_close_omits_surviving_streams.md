# Finality could pass surviving updates if only the lost disks knew a stream's successor

**Found by** a review of the code (a model), with the fix of [added_replica_pays_disputed_round](added_replica_pays_disputed_round.md). It was not shown on real processes.

**Cause.** A survivor had accepted one `Close`, and the two lost holders had then decided another. The forced ballot adopted the first, which has no loss and admits nothing,
so the successor in the second was not counted. A promise also omitted a stream whose first batch was only queued.

**Fix.** A lossy ballot is not bound by an accepted value without a loss, since any member that had it as decided would not have promised. A member that promises such a ballot
abandons its own earlier one. Promises list queued streams too.

**Limit.** As for every lossy `Close`, no `Close` that a lost holder has sent may arrive after the promises.

**Tests.** `lossy_ballot_admits_the_surviving_streams_although_a_survivor_has_accepted_another_value`.
