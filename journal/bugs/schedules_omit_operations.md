# K56: no schedule moved a keyspace, removed a region or read a damaged cold block

- **Found by** a review of the simulator, after fault scripts had shown bugs in each of these. No schedule changed an address or destroyed
  a home region either.
- **Fix:** five rounds, which are appended to a schedule after everything else is drawn, so each seed keeps its earlier rounds.
  - Clients address a moving keyspace by either name at random, and the history has only the first. Every check of the history thus spans the move.
  - The disks of a removed region are discarded when the command succeeds, and the others must have two copies of its updates.
  - A damaged cold file stays on its disk. The process stops once it has discarded the file, as the server does.
  - A message reaches a replica only if its sender has that replica's current address.
- **Limit:** the rounds with damaged cold files lose no other disk, since `check-restart` cannot know of damage that nothing has read.
- **Results:** they found [a stalled state delta](second_scan_stalls_state_delta.md), [a lasting alarm](failed_discard_leaves_replica_damaged.md), and
  [a false error](moved_counter_retry_gets_false_error.md) for an increment that is retried at a destination. Their clients still resend one only under its first name. An unclaimed finisher of a
  race whose home region is lost counts as a closed key until its keyspace is moved, so the check of stalled seals subtracts exactly those finishers. Its first
  exemption also covered undecided rulings and claims of every other keyspace.
