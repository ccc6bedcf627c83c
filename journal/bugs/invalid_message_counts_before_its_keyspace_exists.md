# A part of an `INVALID` message had counted

**Found by** an independent tester (a model).

**Symptom.** A message's win counted while its quest's keyspace was missing. Once that existed, the message became an `INVALID`
dead letter.

**Cause.** An update cannot be validated without its keyspace, and the other updates were sent meanwhile.

**Fix.** A message's updates are sent in stages (`source/stages.rs`). The first only asks whether the unknown keyspaces are
retired, and the others wait for it.

**Cost.** A missing keyspace delays all updates of its messages.

**Tests.** `connectors/invalid_message_counts_before_its_keyspace_exists`.
