# A reply that names an unknown stream panics

**Found by** the project's mutated inputs.

**Symptom.** A mutated `Reply::Appended` with the stream of an unknown replica ended the process.

**Cause.** Its stream was not validated. That did no harm until the fix of
[crash_with_replica_down_strands_sessions](crash_with_replica_down_strands_sessions.md) began to schedule it.

**Fix.** `is_valid_reply` checks the stream.

**Tests.** `survives_mutated::peer_messages`.
