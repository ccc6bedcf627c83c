# An import passes the memory limit of a demoted origin

**Found by** an independent tester (a model).

**Symptom.** One of three replicas is at its memory limit, and refuses its clients' growth. `latchdb import` at that replica succeeds, and takes it to
216% of its limit. Release 0.4.0 refuses the import.

**Cause.** The full origin [becomes a learner](full_origin_refuses_increments_of_ready_replica.md), and relies on the memory pressure in its forwarded
requests. `UpdatePipeline::submit_import` leaves that at `Normal`, so only the memory of the other origin counts.

**Fix.** `submit_import` records the memory pressure, as the other requests do. In a region of three, the full origin also
[keeps its role](only_origin_with_slow_disk_is_not_detected.md) again.

**Cost.** None.

**Test.** `import/import_passes_memory_limit_of_demoted_origin`.
