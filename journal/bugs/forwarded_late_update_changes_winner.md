# A forwarded late update changes the winner of a race

**Found by** an independent tester (a model).

**Symptom.** In a cut-off region, a late increment held the next finisher of its connection for 3.5 s. A finisher that another
connection sent 2 s later won, as in [`race_hold_changes_winner`](race_hold_changes_winner.md).

**Cause.** `begin_finality_wait` releases the connection only at the replica where the update waits. A sub-request that goes to
the owner of its writer, or from a learner to an origin, keeps its `race_keyspaces` until the reply. [The
design](../race-order.md) names only the learner, and the documents name neither.

**Fix.** The sender knows that the key is closed, and the receiver applies what the sender has. So the sender forwards the updates of
closed keys in their own sub-request, which counts as waiting for finality. Validation no longer takes them for finishers.

**Cost.** While a race is undecided, each forwarded update needs a lookup of its key. A key that is closed only at the receiver
[needed another fix](late_update_after_forwarded_seal_changes_winner.md).

**Test.** `races/forwarded_late_update_changes_winner`.
