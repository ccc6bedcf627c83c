# The steps after an incomplete backup give a paid race position to a second key

**Found by** an independent tester (a model), at `847ae2e2`.

**Symptom.** A cut-off home region delivers position 1 of a race. A backup with `--allow-incomplete` is then taken in another region, and restored.
After the documented steps, position 1 is delivered for another key.

**Cause.** In `docs/backup.md`, only step 4 starts from the time at which the replicas became unreachable. Step 5 covers only the events that were
delivered since the backup. Steps 3 and 7 have the same wording, which would omit a `RULE` in that region.

**Fix.** The manual defines one replay period for steps 3, 4, 5 and 7. `latchdb restore` said "since the backup" for every backup, and mentioned only the updates. It now
lists the steps, and names their start. The restored cluster cannot know of a position that only the lost one has paid, so no rule in it could replace step 5.

**Cost.** None.

**Test.** `backup/incomplete_backup_replay_pays_position_twice` follows the new steps, and checks the message.
