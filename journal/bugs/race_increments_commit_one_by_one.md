# Increments of alternating writers each took a commit

**Found by** an independent tester (a model).

**Symptom.** In a keyspace whose race was decided, 64 pipelined increments with writers of two replicas took 10 s to a remote home
region. Release 0.2.0 took 0.2 s.

**Cause.** The first fix of [pipeline_reorders_race_finishers](pipeline_reorders_race_finishers.md) stopped the parser at each
change of the issuer.

**Fix.** Such increments share one held request, which the origin [orders](old_writer_loses_race_in_pipeline.md).

**Cost.** A connection with several writers has one request in flight for such a keyspace.

**Tests.** `races/race_increments_commit_one_by_one`.
