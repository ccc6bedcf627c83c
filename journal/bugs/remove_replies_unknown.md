# K32: `replica remove` can fail with `UNKNOWN` although it took effect

- **Found** in the design of [removal](../removal.md). It is not changed.
- **Reproduction:** `witness_that_was_cut_off_between_the_checks_of_a_removal_is_not_removed` in the simulator cuts a witness off between the two checks.
  `membership/failed_remove_takes_effect` blocks the disk of a witness on real processes, and holds since [fences](interrupted_removal_raises_logs_lost.md) precede the removal.
- **Why no other reply is right:** success tells the operator to discard the disk, and the witness may have acknowledged updates together with it until it
  learned of the removal. A refusal would say that the replica can be started again, and it cannot. Nor can the check come wholly first, since a partition may
  begin just after it. The error says that the removal has begun and that the disks must be kept, and the command repeats the request until its timeout.
