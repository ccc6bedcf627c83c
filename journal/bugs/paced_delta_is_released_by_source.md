# A source released a delta that was installed slowly

**Found by** an independent tester (a model).

**Symptom.** A replica with an empty disk and syncs of 100 ms lost one download after another to `snapshot released`.

**Cause.** A receiver with a full queue requests nothing, and a source releases a share after 10 s without a request.

**Fix.** Such a receiver sends empty requests to the sources and the owners. It stops after 60 s without room for a chunk, because an open scan
keeps its source from evicting.

**Cost.** A slow receiver occupies one of its source's three snapshots for as long as it progresses.

**Tests.** `repair/paced_delta_is_released_by_source`.
