# A digest waited forever for a damaged cold block

**Found by** a review of the code.

**Symptom.** `latchdb status`, which asks for the digest, got no answer from a replica whose digest needed a damaged record. The scan could also keep
keys from being evicted.

**Cause.** A job that had failed never finished its scan.

**Fix.** A replica with a damaged file cancels its digest, starts none, and answers `status` without one.

**Elsewhere.** A backup was already cancelled. A move waits only until the block is readable, or until its replica has exited and repaired itself,
which it does once all members of its region are running, as the move requires anyway. If two of them stay damaged, it needs `schema cancel-move`.

**Tests.** `status_answers_during_an_outage_of_cold_reads_and_the_replicas_recover_without_a_restart`.
