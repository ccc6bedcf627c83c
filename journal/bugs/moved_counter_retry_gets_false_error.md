# A retry at the destination of a counter's move counted twice

**Found by** an independent tester (a model), as a regression of [moving counters](counter_of_lost_home_stays_read_only.md).

**Symptom.** An increment had counted in the source, and was retried in the destination. It got `ERR`, which asks for a new number, or `OK`
if the region of the source had forgotten the dot. Either way it counted twice.

**Cause.** Validation assumed that one region logs all increments of a keyspace, under that keyspace's fingerprints.

**Fix.** For a writer that was issued before the copy, the destination looks the dot up in the writer's windows of all regions. A used dot gets
`DUPLICATE`. The increment is logged only if every window is known completely, and gets `EXPIRED` otherwise.

**Cost.** In the destination, such a writer's reuse of a dot gets `DUPLICATE` instead of `ERR`, and the writer expires when any region forgets it.

**Tests.** `schema/moved_counter_retry_gets_false_error`, `retry_of_an_increment_of_the_source_does_not_count_at_the_destination`.
