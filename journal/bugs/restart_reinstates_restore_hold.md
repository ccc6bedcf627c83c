# A restart brings the hold of a restore back

**Found by** an independent tester (a model).

**Symptom.** After `accept-loss`, every replica of a region was killed before its next checkpoint, while another region was down.
The hold and its alarm were back until that region returned, and home keyspaces sealed nothing.

**Cause.** The hold ends at a global watermark, which rests on batches of other regions that only a checkpoint saves.

**Fix.** A replica checkpoints as soon as the hold has ended. A kill of the whole region before those checkpoints finish still has
this effect, as has one soon after the activation of a group; both only delay answers, as the fault model says for any restart of
a whole region during another's outage. A barrier before `SetHoldEnd` would close the first window, but `accept-loss` would then
have to outlast a checkpoint of every region.

**Cost.** One checkpoint.

**Tests.** `backup/restart_reinstates_restore_hold`.
