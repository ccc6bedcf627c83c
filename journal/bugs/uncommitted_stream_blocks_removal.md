# An uncommitted stream blocks a removal

**Found by** an independent tester (a model).

**Symptom.** `replica remove` of a dead replica was refused for good with "not yet applied", which reads as a short lag. Release
0.2.0 does so too.

**Cause.** A stream that was opened in a partition named the dead replica as its third holder, and its origin restarted before the
first commit. Its `Close` then needs the dead holder. It is in no stream table, so `check_removable` did not report it.

**Fix.** The error names the origin and the way out. The refusal remains: the restarted origin may have an old disk, so only the
dead holder can show that it logged no batch.

**Tests.** `membership/uncommitted_stream_blocks_removal` depends on timing. `removal_names_the_origin_of_an_uncommitted_stream_that_blocks_it` is deterministic.
