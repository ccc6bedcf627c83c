# Slow feed reader is reset (a limit)

**Found by** an independent tester (a model).

**Symptom.** An HTTP feed whose consumer reads steadily, but under about 2 kB/s on loopback, is reset after 60 s, without a
`failure` message. No event is lost.

**Cause.** The limit is TCP_USER_TIMEOUT (crates/server/src/client_listener.rs), which counts the time with a zero window. Linux
reopens the window only once a large part of the receive buffer is free.

**Fix.** None keeps both promises. Until its window reopens, a slow reader sends the same packets as one that reads nothing, and
that one must be closed after 60 s (`limits/http_stalled_readers`), since it holds memory. A `failure` message cannot pass a
closed window. Two designs were rejected on paper. Queueing `failure` and leaving the socket to the kernel only lowers the rate,
since the kernel drops such a socket too. Bounding the unacknowledged events of a stream stops a consumer that acknowledges later
or never, which the manual allows.

**Tests.** `feeds/slow_feed_reader_is_reset`, which is expected to fail.
