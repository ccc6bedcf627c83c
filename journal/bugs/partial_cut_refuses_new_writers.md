# A partial cut refused the increments of new writers

- **Found by** a recorded history with spanning members and outages.
- **Symptom:** while eu and ap were cut apart and both reached us, a new writer of eu got `writer_unavailable` for a counter with `survives = "region"`, for the whole 20 s of retries.
- **Cause:** that writer was owned by the spanning member of ap, which eu could not reach. Its stream stayed open, because it committed with its mirror in us.
- **Fix:** a spanning member sends such increments to a mirror of that stream, which forwards them. It does so only once the origin is unreachable, so the usual
  failover, in which the stream is closed sooner, takes no further hop.
- **Rejected:** giving a new writer a reachable owner. That leaves the older writers refused, and changes who may log a dot.
- **Tests:** `regions/partial_cut_refuses_new_writers`, which failed in 3 of 7 runs before and in 0 of 8 after, and `every_site_increments_while_two_do_not_reach_each_other`.
