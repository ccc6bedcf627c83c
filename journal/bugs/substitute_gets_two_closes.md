# A substitute got two different closes

- **Found by** the simulator, as seed 20014534 at `d0034f9` (`two_closes`).
- **Symptom:** after two failure groups were declared destroyed, two regions had different lossy closes of one stream.
- **Cause:** no member holds the substitute of two removed replicas, so all denied knowing it, even after they had accepted its forced `Close`. The search for
  lost streams and the ballot both wait for the last member, and ended together. The search then built its own `Close`.
- **Fix:** a replica that has accepted a `Close` knows the stream. A forced ballot needs every member, so only one of the two can end.
- **Tests:** `loss_record_with_an_accepted_close_is_not_closed_as_unknown`, and the mutation `accepted_close_is_unknown`. It has not been shown on real processes,
  whose interfaces do not show a `Close`.
