# K31: `remove-region` left sessions `LAGGING` for good

- **Found by** the design of [region removal](../region-removal.md). An independent tester (a model) reproduced it.
- **Symptom:** a session that read in the region during its removal was told elsewhere that its token covers lost updates. None was lost.
- **Cause:** the members were removed while their streams carried heartbeats. The forced `Close` discarded the last ones, which the tokens named.
- **Fix (version 5):** the region [closes its streams itself](remove_region_returns_before_streams_close.md), so each `Close` covers every
  committed batch, and is applied and checkpointed elsewhere before the removal.
- **Left:** a drain still cannot be cancelled.
- **Tests:** `membership/remove_region_strands_session`, and `removed_region_has_closed_its_streams_without_a_loss` in the simulator.
