# After a division, an ended race blocked the move of its keyspace

**Found by** an independent tester (a model), as a lead.

**Symptom.** `schema move` failed with "`first` requires a hash_tag", although all positions were taken, as the division requires.

**Cause.** The check treated the copy of the trigger as a new race.

**Fix.** A move may copy a race without `hash_tag` if all its positions are decided. Every shard has all those claims, and copies them, so no other key can win.

**Cost.** None.

**Test.** `shards/ended_race_blocks_move_after_division`.
