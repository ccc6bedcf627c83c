# K39: a learner replied `LAGGING` instead of `NOPERM` to the feed of an undefined trigger

- **Found** in the work on [learners](../few-origins.md).
- **Symptom:** with a token of limited rights, a misspelled trigger got `LAGGING` forever, so libraries retried until their timeout.
- **Cause:** rights are checked before the engine sees a query, and only the engine waits for an origin to confirm that the schema is the newest.
- **Fix:** the feed of an unknown trigger goes to the engine, and is authorized with its response. A trigger that is still unknown gets `NOPERM` only if the engine has rejected it.
- **Cost:** such a request waits for one probe.
- **Tests:** `learner_denies_the_feed_of_an_undefined_trigger` in `crates/latchdb/tests/server/security.rs`.
