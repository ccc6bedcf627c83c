# A group without backfill got events that had fired in a cut-off pair (K2)

**Found by** a review of the design, and reproduced by an independent tester (a model).

**Symptom.** 20 keys fired in a cut-off pair, which then restarted. The majority added the group and updated those keys. All 20
old events were delivered.

**Cause.** A restarted holder applies the last batch of its log only with the stream's `Close`, and so after the majority's marks.
No replica then saw those keys fire without a mark.

**Fix.** When a replica learns of an inactive group, it copies the keys that its logged, undecided batches name. The copies
receive only updates without a mark. A key whose copy meets the threshold loses its mark, and is acknowledged as old. The replica
answers the activation's barrier only once those batches are decided.

**Cost.** A copy of the keys of a few batches, until the activation.

**Tests.** `feeds/old_event_reaches_group_without_backfill`, `logged_update_that_is_applied_after_a_mark_makes_the_event_old`, and
the mutation `mark_hides_logged_update`.

A copy of every marked key would also catch a key whose old updates were split between two sides, of which neither met the
threshold. It was rejected because one stopped replica delays the activation without a limit, and the copies of all updated
tallies could not be evicted meanwhile. No replica had fired such a key before the group was added.
