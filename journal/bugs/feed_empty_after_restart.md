# A feed was empty just after a restart

**Found by** an independent tester (a model).

**Symptom.** A session that had read 100 pending events got empty pages for up to 2 s after the replica had loaded its checkpoint.

**Cause.** Events are derived state. A start derives them in bounded steps, oldest keys first, and `FEED` did not wait for those.

**Fix.** That of [feed_empty_while_finalizing](feed_empty_while_finalizing.md).

**Tests.** `feeds/feed_empty_after_restart`.
