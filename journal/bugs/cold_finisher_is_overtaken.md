# A cold finisher was acknowledged before its claim

**Found by** an independent tester (a model).

**Symptom.** A race was added to cold tallies. One finished and got `OK`, and a key that finished afterwards took position 1.

**Cause.** A stub accepts an event without a read. Until its load, the key was no candidate, so its acknowledgement waited for no claim.

**Fix.** In an open race, the acknowledgement also waits while the key is being loaded.

**Cost.** Such an update waits for one read.

**Tests.** `races/cold_finisher_is_overtaken` and `cold_key_that_may_have_finished_awaits_its_load_and_then_its_claim`.
