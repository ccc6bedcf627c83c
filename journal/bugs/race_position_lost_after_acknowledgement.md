# A crash, a restore or a move lost the order of unclaimed finishers

**Found by** a model that read the code. The crash was found while fixing the other two.

**Symptom.** In the simulator, a region lost power directly after it had acknowledged a finishing win. Keys that finished later in another region ranked before it. A
restore and a move entered the finishers without a claim in table order.

**Cause.** A claim is in a later batch than the win, and the win was acknowledged before it. The source of a move logged no claims at all.

**Fix.** An update to a key that meets a race's condition is acknowledged only once that key has an applied claim, or every position has one. Whatever holds an
acknowledged finisher, such as two logs or a complete backup, thus holds its position. The source of a move keeps logging claims, and the copy takes its proposals only once
all are decided, or [during a hold](restored_move_waits_for_race.md) once all are logged.

**Cost.** Until `first` keys have a claim, a request with a finishing update takes one more commit. If the claim cannot be committed, that update gets `UNKNOWN`. No format changes.

**What remains.** Finishers that were not acknowledged before a crash or a backup have no defined order among themselves.

**Tests.** `acknowledged_finisher_keeps_its_position_through_an_immediate_power_loss` and
`source_of_a_move_claims_its_finishers_and_the_copy_waits_for_their_decision`, with the mutations `acknowledge_before_claim` and `move_before_claims`.
