# A token with a future catalog version delays other sessions

An origin holds a request for up to 2 s if one of its tokens has a newer catalog version, because that catalog may add a race. If
the version never arrives, as with an edited cookie, every such request waited again. The libraries put the updates of several sessions into
one request, so the others waited too: 2.0 s in each of five consecutive calls, against at most 0.01 s with the unedited token, or on release 0.3.0.
No answer is wrong.

`TokenWaits` remembered the stream positions whose wait had timed out, but no catalog version. It now remembers the lowest overdue
version in the same way, and still waits for the token's positions. The test is `sessions/future_catalog_token_delays_other_sessions`.
