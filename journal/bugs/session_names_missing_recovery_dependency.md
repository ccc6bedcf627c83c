# A session named a recovery dependency that never arrived

- **Found by** the simulator, as seed 1000016098 at `cb56c9b6` (`session_not_served`).
- **Sequence:** long after a loss in another region, a replica lost its checkpoint. It took the keys from a state delta, and replayed the streams of that region. On their lossy
  `Close` records it added a recovery dependency, and issued tokens that named it. It lost its checkpoint again before a peer had adopted that.
- **Cause:** a frontier omits retired streams, so the replica could not tell whether the source of its keys had preceded the loss. It assumed so for every `Close` on which its log had a vote.
  The first guess, that the dependency was lost with a checkpoint, was right, but missed that it should never have existed.
- **Fix (version 6):** a source from before the loss names a lost or a [stale](../stale-streams.md) position, and only that adds a dependency. If one is then lost, so are the updates that
  its sessions may have read, and they must end anyway.
- **Test:** `replayed_loss_adds_a_recovery_dependency_only_if_the_state_delta_precedes_it`. The seed no longer replays. Five attempts at a scripted sequence failed, because the replica
  adopted that region from a state delta instead of replaying it, or took no state delta.
- **A regression of that fix:** it kept the old rule only while version 5 is active, which covers the rolling upgrade. But a retirement from before the activation shows no loss, and
  can be replayed after it. A batch without a fingerprint that retires a lossy stream now adds a dependency too. No stored format is involved.
  The test is `replayed_loss_adds_a_recovery_dependency_if_its_retirement_precedes_the_activation_of_fingerprints`.
