# Slow feed reader is reset (open)

**Found by** an independent tester (a model).

**Symptom.** An HTTP feed whose consumer reads steadily but slowly is reset after 60 s, without a `failure` message.

**Cause.** the limit is TCP_USER_TIMEOUT (crates/server/src/client_listener.rs), which counts the time with a zero window. Linux
reopens the window only once a large part of the receive buffer is free, and the feed has no flow control.

**Fix.** None has been tried.

**Tests.** `promise/slow_feed_reader_is_reset`, which is expected to fail.
