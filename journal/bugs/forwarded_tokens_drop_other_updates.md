# Forwarded session tokens overflowed the peer queue

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** One client sent small updates with a huge token for a remote home region. Some updates of another client then ended as `UNKNOWN`.

**Cause.** Each forward carried the token, which no limit counted, so the queue of the connection dropped messages.

**Fix.** Tokens count toward [the window of the target](learner_drops_forwarded_updates.md). Such a request is large, so it waits and is shed while
small ones pass.

**Tests.** `regions/forwarded_tokens_drop_other_updates`.
