# One replayed `FEEDACK` ranked its cold keys last

**Found by** a tester (a model), in the fix of [`replay_gives_race_position_twice`](replay_gives_race_position_twice.md).

**Symptom.** After a restore, one `FEEDACK` named the winners in their order. A cold one got a later position.

**Cause.** A cold key is validated after its load, and its claim had that later time.

**Fix.** Once a replayed acknowledgement of a race leaves the batch, the later ones of its keyspace are blocked, and their keys are loaded meanwhile.
A connection holds a `FEEDACK` of a keyspace with an undecided race like a finisher, so the requests of a pipeline keep their order too.

**Cost.** While a race is undecided, a connection has one request with acknowledgements of its keyspace in flight.

**Limit.** A refused `FEEDACK` did not stop the later ones. That is [fixed](refused_feedack_loses_position.md).

**Tests.** `backup/replayed_feedack_reorders_cold_winners`, `acknowledgement_waits_for_the_earlier_ones_only_in_the_keyspace_of_an_undecided_race`.
