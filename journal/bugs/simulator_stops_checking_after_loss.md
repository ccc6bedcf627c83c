# The simulator stopped checking after a loss (K54, K55)

- **Found by** a review of the simulator (a model).
- **Symptom:** wrong answers after two lost disks were found only on real processes.
- **Cause:** it gave up the whole history, stopped its clients, waited 10 s before `accept-loss`, skipped `two_closes`, `applied_beyond_close` and
  the digests, and excused four stalls. Its check of an acknowledged resend had been loosened twice.
- **Fix:** it records the batches on which each reply rests, and forgets only the replies and sessions that saw a lost one. Clients work
  while the operator follows each alarm at once. The three invariants hold among the survivors, and no stall is excused. A resend needs two
  copies even if its first batch is lost. Only a batch that another origin logged during the request is judged by the losses before it,
  since that origin acknowledged it before the forwarder could learn of a later one.
- **Still given up:** the replies of a replica that runs after its destruction, and the outcomes of retirements and keyspace seals before a loss.
