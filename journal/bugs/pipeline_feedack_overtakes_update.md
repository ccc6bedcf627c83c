# A FEEDACK overtook the update that fires its event

**Found by** an independent tester (a model).

**Symptom.** `TALLY k` and `FEEDACK .. k` in one pipeline or request gave `LAGGING`, and the event was delivered.

**Cause.** An acknowledgement was validated against the state before its batch. The pipeline, the validation and the division of
requests all assumed that only updates that close a key need an order.

**Fix.** `FEEDACK` is order-sensitive in all three. In a request, one that is undecided waits for earlier updates of its key, and
later updates wait for it.

**Cost.** One more commit for such a request. A pipeline with a `FEEDACK` in flight hashes the keys of its updates.

**Tests.** `ordering/pipeline_feedack_overtakes_update`,
`acknowledgement_of_an_unfired_event_keeps_its_order_with_the_updates_of_its_key` and
`pipeline_replies_as_if_commands_ran_one_at_a_time`.
