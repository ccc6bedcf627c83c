# Each request of one Python call had a new timeout

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A call with 40,000 updates, of which a few in each request kept failing, took up to five request timeouts.

**Cause.** Each chunk retried until its own deadline.

**Fix.** The time that a chunk has spent on failures is subtracted from the retries of later ones. Each still gets one attempt, and healthy chunks
cost nothing, since one deadline would fail a large call that merely takes long.

**Limit.** A first attempt that waits for seals still takes 3.5 s in each chunk.

**Tests.** `clients/python_batch_timeouts_add_up`.
