# A replica kept part of a state delta whose batches were lost

- **Found by** an independent tester (a model), from simulator seeds 930762 and 919181.
- **Symptom:** after two lost disks, one replica differed from its peers for good. In one of 37 runs, the region was also not ready
  120 s after the loss.
- **Cause:** keys are joined during a download. A forced `Close` ignored them, and the replica then dropped their positions but kept the keys.
  Since 0.2.0, a replica whose digest is outvoted stops serving. The script usually saw readiness before that vote. With a pause of 20 s
  before that check, the unfixed code stayed unready with the alarm `state_diverged`. That is the likely cause of the one run, whose alarms are unknown.
- **Fix:** no key can be taken back, and this replica may have the last copy of others, so every replica joins them. The replica adds a
  *marker* to its table: a stream with one batch that none can supply. Its peers reach that only by a state delta, and state is
  again a function of the frontier. A forced promise names the marker in advance, and the lossy `Close` admits it, so no
  replica finalizes a key without those updates. A replica withholds its promise while it downloads a snapshot that is ahead in that stream.
- **Cost:** it needs wire version 5. Every replica takes one state delta for each marker. A marker is never retired, since two replicas
  with different markers must apply each other's batches, so it stays in every session token.
- **Attempts that failed:** giving a marker a huge size, so that the rules for lagging regions would fetch it. Its owner then seemed
  ahead of everyone, and found no source for the batches that it lacked. Fetching it with an ordinary state delta stalled too, since a
  lagging owner never dominated the requester. The delta for a marker now adopts no region, and pauses none.
- **Not covered** (by reading): a replica that restarts between its promise and the `Close` adds a marker that no `Close` has admitted.
  The promised one is then closed as a [lost stream](lost_stream_blocks_survivors.md), which holds finality only until `accept-loss`.
- **Tests:** `recovery/partial_delta_outlives_loss`, `every_replica_joins_the_keys_of_a_state_delta_whose_batches_are_lost`.
