# A new region that started in a partition lost its finishers' positions

**Found by** an independent tester (a model).

**Symptom.** A region that had never reached the others acknowledged a win. A key that finished 3 s later elsewhere took position 1.

**Cause.** No stream of that region was counted, so it logged no claim, and the others decided the race without it.

**Fix and cost.** Those of [finishers without a counted stream](race_order_lost_while_seals_wait.md): the region refuses only a finishing update. It
cannot know the wins that other regions hold, so a key that needs those finishes at the heal.

**Tests.** `races/race_lost_in_unadmitted_new_region`, and those of that fix.
