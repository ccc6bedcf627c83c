# A refused ruling won after the loss of a region (K49)

**Found by** the project itself, as known issue K49. An independent tester (a model) wrote its script.

**Symptom.** `OUTCOME` was ada, and a rival `RULE` had got `SEALED`. Region us was destroyed, and eu crashed. `OUTCOME` was then bob. In a race, a key kept its position without an event.

**Cause.** The losing ruling and the claim were in the logs of eu, and what decided them was only in its memory.

**Fix.** Before it replies `SEALED`, an origin logs the winning ruling again, with the winner's timestamp. A repeated winner keeps its timestamp too.

**Cost.** `SEALED` for a ruling takes one commit, on a counted stream.

**The race.** A claim that carried the key's value would not work for counters, and would repeat whole keys at every
origin. A claim that fired by itself would pay a key whose `ATLEAST` can become `NEVER`. Instead the survivors now [write the remote batches](crashed_survivors_forget_lost_region.md).

**Tests.** `recovery/refused_ruling_wins_after_loss`, `refused_ruling_does_not_win_after_the_loss_of_the_winner`. The race is in
`recovery/crashed_survivors_forget_lost_region`.
