# A repeated update was acknowledged although no disk had it (K4)

**Found by** the project itself, as known issue K4. An independent tester (a model) wrote its script.

**Symptom.** Just after region us was destroyed, eu acknowledged 50 resent wins, and had none after a restart. A retried increment
was acknowledged 4 s after both its holders were destroyed, and lost in the same way.

**Cause.** An origin dropped an update that its state contained for as long as it knew of no loss, and a repeated increment
always. A loss is known only after a late probe, a restart or a removal.

**Fix.** A repetition needs what a new update needs: two disks that have it after its request has arrived.

A client's repeated update is always logged again. That includes `SEAL`, `FEEDACK`, a lower `MAX`, and a `RULE` that has won. A
`RULE` on a key with an undecided ruling is validated once that is decided.

A second record of an increment would count twice. It gets `OK` or `DUPLICATE` only after an audit of its region, which began
after its arrival, has found two copies. The audit writes those that are missing.

Dropping a repetition after a fresh probe was rejected. The origin cannot tell which region's batch has the original, so each such
request would wait for a round trip to every region, and time out in a partition.

**Cost.** A redundant update now costs what a new one does: a commit, log space and broadcast. A repetition for a sealable key
needs an admitted stream.

A repeated increment waits for an audit, normally under 100 ms. If a holder is unreachable, that audit copies its batches first, and the reply can be `UNKNOWN`.

Repetitions to closed keys are logged more often, which widens the window of K6 after the loss of a region.

**Tests.** `disks/repetition_acknowledged_on_no_disk`, the model `repetitions`,
`resent_update_survives_the_undetected_loss_of_its_region`,
`resent_increment_is_acknowledged_only_after_the_copies_of_its_lost_holders_are_replaced`,
`repeated_ruling_is_logged_again_once_it_has_won` and `counted_dot_needs_confirmed_copies_with_or_without_its_fingerprint`.
