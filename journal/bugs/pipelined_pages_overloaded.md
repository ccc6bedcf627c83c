# Pipelined pages overloaded (open)

**Found by** an independent tester (a model).

**Symptom.** Pipelined `FINAL` commands get `OVERLOADED` from an idle replica, although each succeeds alone.

**Cause.** `Pipeline::push_query` (crates/server/src/resp/pipeline.rs) puts up to 64 such queries into one request, whose replies
share the limit of 16 MiB in `check_reply_size` (crates/store/src/query/mod.rs). The excess is not sent again.

**Fix.** None has been tried.

**Tests.** `promise/pipelined_pages_overloaded`, which is expected to fail.
