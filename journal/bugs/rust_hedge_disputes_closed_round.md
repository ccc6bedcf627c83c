# A hedge of the Rust library disputed the round that its batch had closed

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A batch filled the last slot of a round, and then wrote another value to it. In a split region, both were acknowledged, and the round
ended in `CONFLICT`.

**Cause.** The second fill waited for finality, and held the reply to the first. The hedge took both to a replica that lacked the other slot, where
the first fill closed nothing. Hedges were disabled only after a reply.

**Fix.** A request is never hedged if a `Fill` follows a `Fill` or a `Seal` of its key. Comparing slots would not suffice, since the later fill can
contradict one of an earlier batch. Such a request still marks a stalled replica for the others.

**Cost.** A request with two fills of one round waits for `silence_timeout` (2 s) at a frozen replica.

The retry after a lost reply has [its own rule](short_origin_pause_disputes_closed_round.md).

**Tests.** `clients/rust_hedge_disputes_closed_round`.
