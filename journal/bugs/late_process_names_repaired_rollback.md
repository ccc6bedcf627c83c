# Two separately repaired rollbacks raised a false `logs_lost`

**Found by** the simulator, as seeds 21011712 and 22049592 at `a40f5f17` (`false_loss_alarm`).

**Symptom.** A witness finds A and B unreachable. A is rolled back and repaired. B restarts, and is rolled back to just before that start. The witness then closes a lossy
substitute, although one disk was lost at a time.

**Cause.** The witness had not heard B report two copies in between, so it still had the pair. It named the lost log of B after the lost process, which had begun
only after the repair. A had copied the process before that one.

**Wrong guess.** That the record of the repair had been rolled back with a disk. In both traces the witness and the repaired replica kept running, so no replicated record would have helped.

**Fix.** The witness remembers the processes whose records survived a restart. Before it closes a substitute, it asks each replica of the pair whether it has copied one of
those (wire version 6). Such a process outlived the first loss, so the copy has all that the two had committed.

**Rejected.** Naming the log after the last process before the pair was noted. That fails if B restarts before A copies it.

**Tests.** `rollback_of_a_process_from_after_the_repair_of_its_partner_raises_no_alarm`.
