# The increments of a lost region cannot be replayed under their dots (open)

**Found by** an independent tester (a model).

**Symptom.** Every replayed increment got `WRONGREGION`, which named a region that no longer existed. No reply told which had survived.

**Cause.** A writer is valid only in the region of its issuer.

**Partial fix.** Once that region has no member and no open stream, its table of dots is final. Another region then replies `DUPLICATE` to a dot that
has counted, and `not_counted` to any other, which the operator sends again with a new writer.

The old dot gets `not_counted` forever. The runbook's "return to step 1" therefore sent such an increment under a third dot, and counted it
twice. It now says to record the new dot, and to use only that from then on. No replica can enforce this.

**A handover was built, and rejected.** It is `experiments/adopt-writers-of-lost-region.patch`, against `3ede97bd`. Its invariant: the dots of a writer are final once
its chain of successors has ended. The *heir*, which is the first region whose genesis stream has an open successor, then logs the unused ones under an alias.
A region with one failure group names no successor in a `Close`. Both clusters of the script then count 20, on real processes. But the handover causes worse bugs than it fixes:

| Case | Result with the patch | Without it | Shown by |
|---|---|---|---|
| A restore omits the heir, and the operator replays an adopted increment. | It counts twice: the restore drops the alias, and revives the writer with the window of the lost region. | It was never counted under that dot. | `adopted_increment_does_not_count_again_after_a_restore`, in the patch |
| The restore keeps the heir. | `ERR`, which tells the client to take a new sequence, and so to count it twice | It was never counted under that dot. | The same test |
| The heir has forgotten any alias since the writer's issue. | A plain `EXPIRED`, so the increment is lost for good. | `not_counted`, so it can be replayed. | `adopted_writer_keeps_its_verdict_after_the_heir_has_forgotten_an_alias`, in the patch |
| The region with one failure group gets new members. | Its genesis stream has no successor, so it registers no alias again. | It resumes its writers and aliases. | Reading `check_ownership` |
| The heir is lost too. | The next heir counts a dot twice if it has forgotten the first heir's alias. | Nothing is adopted. | Reading `find_last_unused_elsewhere` |

A restore cannot just disown the writers of an ended chain: streams of different regions are applied in any order, so a backup can have the heir's batch without that `Close`.
A safe handover needs a `Close` that names the heir and keeps its successor, and a third kind of table entry that is never forgotten, and that restores, moves and later heirs
all consult. The writer ID has no free bit for that kind. A writer whose registration was lost would still get `not_counted`, so the runbook's second step would remain.

**Tests.** `recovery/lost_writer_is_redirected_to_destroyed_region`, and `recovery/lost_increments_cannot_be_replayed`, which is expected to fail.
