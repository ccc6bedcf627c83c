# A stream could get a second `Close` after three lost disks

- **Found by** the simulator, as seed 40096241 (`two_closes`), with the fixes of `fbfc188` on release 0.3.0. That was one of 8,210 schedules with a double loss.
- **Sequence:** a stream is closed. Its origin is rolled back and repaired. One mirror loses its log, catches up, and records that it has copied the other mirror,
  because two checkpoints have its state. Within 2 s, before it has a checkpoint of its own, both of those disks are wiped, and every replica of the region crashes.
- **Symptom:** that record hides the loss of the two mirrors. The holders decide a second `Close` without a loss, while another region has the first.
- **In part (version 6):** a restarted holder now [asks the reachable members](../rollback-witnesses.md), and does not vote if one has the `Close`. That left the case in
  which every member that has the `Close` is cut off.
- **Cause:** the record lets a holder vote as if it had lost nothing, although only the disks of others had the `Close`.
- **Fix:** before its audit, a replica logs each applied `Close` of a stream that names one of its earlier processes, unless its checkpoint has it. A holder with the
  record therefore answers a ballot with that `Close`. If the other two holders decided it without this one, and then lost their logs, neither has copied the other, and the loss is detected.
- **Rejected:** recording a copy only after a checkpoint of the replica's own. That takes as long as the store is large, and a harmless second loss meanwhile would raise `logs_lost`.
- **Not verified:** the seed no longer replays. `repaired_holder_has_the_closes_of_its_lost_log_on_its_own_disk` tests the rule, and not the whole sequence.
- **Limit:** a holder that gets a stream as already forgotten has no `Close` to log. A majority had checkpointed it by then, so a second one takes the loss of all those disks before this holder's next checkpoint.
- **Not reproduced:** `forgotten_stream_gets_no_second_close_after_three_disk_faults` scripts that limit in a region of three, with every other copy of the `Close` cut off. The stream stayed open
  until the heal, `logs_lost` was raised, and the replicas converged. That is one sequence, and no proof.
