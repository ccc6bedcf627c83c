# A pipelined `SEAL` omitted an increment that had got `UNKNOWN`

**Found by** an independent tester (a model), in 0.3.0.

**Symptom.** While the owner of a writer was paused, a pipeline of `INCRBY` and `SEAL` got `UNKNOWN` and `OK`. The final value lacked the
increment, and no retry could add it.

**Cause.** A `SEAL` waited for the earlier updates of its key, and then ran whatever their outcome was. Only the libraries held it back.

**Fix.** `RetryBarrier` says which later updates a transient error blocks, and both the replica and the RESP pipeline ask it. Three more
paths led to the same result:

- The origin refused the update at validation, and logged the `SEAL` in the same batch.
- The stub of a cold tally accepted an event, and its `SEAL` waited for the load instead of for that batch.
- A query between the two ended the first request before the connection had read the `SEAL`.

For the last, a connection remembers each failure until its retry succeeds there, until it has refused a `SEAL`, or for 5 s. Without the last
two limits, a pool that sends the retry on another connection could never seal the key on this one.

**Wrong at first.** A tester broke the first fix in two ways. It forgot the failures once every command had its reply, but an immediate error can
precede the TCP segment with the `SEAL`. And a refused `SEAL` let the updates behind it pass, which then entered the final value.
The conformance suite then showed that a `RULE` that got `LAGGING` blocked the `SEAL` that it needs.

**Tests.** `ordering/pipelined_seal_omits_unknown_increment`, `ordering/update_passes_refused_seal`, `ordering/seal_in_later_segment_omits_increment`,
`token_of_a_cut_off_region_fails_only_its_finishers_and_their_seals` and `seal_of_a_cold_tally_waits_for_the_event_that_its_stub_has_accepted`.
