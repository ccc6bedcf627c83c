# A second restart of a learner hides that two disks were rolled back

**Found by** the project itself, by reading. An independent tester (a model) wrote its script.

**Symptom.** An origin and a learner acknowledged 100 wins while the third holder was down, and another region read 99 of them. Both disks were
rolled back. The learner restarted once more before the third holder returned. `schema seal` then turned the yes into `NEVER` at all six replicas, with no alarm.
Without the second restart, `logs_lost` is raised, so the rollback is detectable.

**Cause.** A learner has no stream of its own. Its only [evidence](../rollback-witnesses.md#evidence) is a committed batch that no holder has, so
`is_rollback_witnessed` needs the report of the third holder. Meanwhile the learner fetches the witnessed batches, and checkpoints them. What its disk had
at the start is only in memory, as `WitnessSurvey::initial_lengths`. The next process therefore finds no missing batch. Only the origin records a rollback, which
counts as one lost disk.

**Fix.** Each checkpoint has a `CheckpointProvenance`, which lists the stored length of every open stream that names an earlier process. The next
process takes that length instead of the stream's position. The closing model needed no change: its holders already report only what they have logged.

| Rejected option | Reason |
|---|---|
| Store the lengths in `peer_logs` | The catch-up would have to wait for that write. The checkpoint is what erases the evidence, so keeping it there is atomic. |
| A verdict without the third holder | The origin may have committed with that holder alone, so one old disk and one restart would raise a false alarm. |

**Tests.** `recovery/restarted_learner_hides_rollback`, `rollback_of_a_learner_is_detected_after_its_catch_up_and_another_restart`.
