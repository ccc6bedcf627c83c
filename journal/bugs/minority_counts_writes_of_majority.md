# A minority counts the writes of the majority against its limit

**Found by** an independent tester (a model).

**Symptom.** Two of five replicas are cut off from the other three, and both sides reach another region. The pair has written one update. Once the majority has written
`minority_backlog_bytes`, the pair refuses every update with `minority_backlog`, including wins.

**Cause.** `Replicator::get_minority_backlog_bytes` is the growth of all applied bytes of the region since the baseline. The pair fetches the majority's batches from the other
region, and counts them too.

**Fix.** At each timer run in a minority, the baseline grows by what the streams of unreachable origins have grown since the last one.

**Cost.** `minority.baseline` is rewritten in the background for as long as the majority's batches arrive. The count is approximate at its edges: a batch of the minority that is applied after
its origin has failed is not counted, nor is as much as a restarted replica takes from a peer's baseline before it has applied those batches. If the whole minority
restarts, what it fetches before it serves is counted.

**Test.** `repair/minority_counts_writes_of_majority`, and `limit_counts_only_the_minority_while_both_sides_reach_another_region`.
