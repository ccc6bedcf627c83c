# An old acknowledgement dropped a message of a new NATS stream

**Found by** an independent tester (a model).

**Symptom.** After the server had lost its store, a resumed connector acknowledged sequence number 1. The new message 1 was then
never applied.

**Cause.** An acknowledgement names only the stream, the consumer and sequence numbers, and the client sends it after a
reconnection.

**Fix.** One task sends all acknowledgements. Before each round, it checks the consumer's creation time, and ends the subscription
if that has changed.

**Cost.** Up to 100 requests for the consumer's state each second. The protocol leaves a window between the check and the
acknowledgements, in which the server would have to lose and recreate the stream.

**Tests.** `connectors/stale_nats_acknowledgement_drops_message`.
