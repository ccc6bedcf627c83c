# A stream can get a second `Close` after three lost disks (open)

- **Found by** the simulator, as seed 40096241 (`two_closes`), with the fixes of `fbfc188` on release 0.3.0. That was one of 8,210 schedules with a double loss.
- **Sequence:** a stream is closed. Its origin is rolled back and repaired. One mirror loses its log, catches up, and records that it has copied the other mirror,
  because two checkpoints have its state. Within 2 s, before it has a checkpoint of its own, both of those disks are wiped, and every replica of the region crashes.
- **Symptom:** that record hides the loss of the two mirrors. The holders decide a second `Close` without a loss, while another region has the first.
- **In part (version 6):** a restarted holder now [asks the reachable members](../rollback-witnesses.md), and does not vote if one has the `Close`. By the code, the bug
  remains if every member that has the `Close` is cut off too. No later schedule has shown it, and it has no script.
- **Not built:** recording a copy only after a checkpoint of the replica's own. `check-restart` would pass before that, so a harmless second loss would raise `logs_lost`.
  Discarding the records once a lost pair is known might work.
