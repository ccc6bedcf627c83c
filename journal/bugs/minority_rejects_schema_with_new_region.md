# A cut-off replica rejected a schema that named a new region

- **Found by** seed 190001420, as a `safety` failure of `move_outcome`.
- **Symptom:** 0.3 s after `replica add` had added a region, `schema move` with that home region got the permanent error "is not a region". Nothing changed, and no data was affected.
- **Cause:** the replica that got the request had been cut off before the region was added. It validated the schema against its own catalog.
- **Fix:** a replica that reaches no majority of its region replies `LAGGING` instead of rejecting a schema. The message still names the cause.
- **Second fix:** that rested on failure detection, and missed a whole region. Every such rejection now [waits for a confirmation of the catalog](seal_after_move_is_rejected_elsewhere.md).
- **Test:** `cut_off_replica_does_not_reject_a_move_to_a_new_region` replays the seed.
