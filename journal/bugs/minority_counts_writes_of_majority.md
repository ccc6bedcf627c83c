# A minority counts the writes of the majority against its limit

**Found by** an independent tester (a model). It is open.

**Symptom.** Two of five replicas are cut off from the other three, and both sides reach another region. The pair has written one update. Once the majority has written
`minority_backlog_bytes`, the pair refuses every update with `minority_backlog`, including wins.

**Cause.** `Replicator::get_minority_backlog_bytes` is the growth of all applied bytes of the region since the baseline. The pair fetches the majority's batches from the other
region, and counts them too.

**Test.** `repair/minority_counts_writes_of_majority`.
