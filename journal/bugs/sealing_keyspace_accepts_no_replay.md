# A keyspace that was being sealed accepted no replay

**Found by** a review of the code (a model).

**Symptom.** A `schema seal` that waited for replicas which were then lost refused their replayed updates. `accept-loss` then sealed the keyspace without them.

**Cause.** A `FinishSeal` may have been proposed before the loss, with a frontier that lacks any replay.

**Fix.** During the hold, the first member proposes `HoldSeals`, which no `FinishSeal` directly follows. An origin accepts a replay while the next catalog version
cannot finish a seal: its key has another proposal, or the last change is `HoldSeals`. The barrier of any later version covers the replay.
No `FinishSeal` is proposed while a stream of a removed origin is open, since it may close with a loss.

**Rejected.** Proposing `Void`, which repeats forever if the lost streams do not hold the catalog back.

**Cost.** A catalog change of wire version 5, and up to two more catalog versions.

**Limit.** If `FinishSeal` was proposed first, there is no replay. Its proposer then had every update to the keyspace.

**Tests.** `keyspace_that_is_being_sealed_accepts_a_replay`, `keyspace_accepts_no_replay_once_the_end_of_its_seal_is_proposed`.
