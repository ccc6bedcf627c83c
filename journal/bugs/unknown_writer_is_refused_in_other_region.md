# A forgotten writer got `REFUSED` forever outside its region

**Found by** an independent tester (a model), as a lead.

**Symptom.** Increments of a keyspace with a home region got the transient `REFUSED` for a writer that another region had forgotten, or never issued.

**Cause.** [Only the writer's region can judge that](new_writer_expired_after_heal.md), and nothing asked it.

**Fix.** A home region forwards the increment of an unknown writer to that writer's region, unless it came from there. That region replies
`EXPIRED`, or sends the increment back.

**Cost.** The first increment of a new writer takes one more round trip if it overtakes the registration from outside the writer's region.

**What remains.** The reply is `REFUSED` while that region is unreachable, or if it remembers a writer that a home region with a lower memory limit has forgotten.

**Tests.** `counters/unknown_writer_is_refused_in_other_region`.
