# An audit that had reached no majority was never repeated (K24)

- **Found by** the model check of storage. It was not shown on real processes.
- **Symptom:** after a partition, `check-restart` passed although no majority had checkpointed the truncated batches. Further disk losses
  could then leave states that never converge.
- **Cause:** in a minority, an audit passes with two copies, or its alarm would last for the whole partition. The heal started no new one.
- **Fix:** such a replica reports `unverified` from the moment that it reaches a majority, until a new audit has passed. Disks that are lost
  before that are outside the fault model, and their survivors [converge](concurrent_states_never_converge.md) too.
- **Cost:** one more audit after a heal.
- **Test:** `audit_without_a_majority_is_repeated_after_the_heal`.
