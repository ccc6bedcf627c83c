# A token with a future catalog version delays other sessions

Open. An origin holds a request for up to 2 s if one of its tokens has a newer catalog version, because that catalog may add a race. If
the version never arrives, as with an edited cookie, every such request waits again. The libraries put the updates of several sessions into
one request, so the others wait too: 2.0 s in each of five consecutive calls, against at most 0.01 s with the unedited token, or on release 0.3.0.
No answer is wrong.

`TokenWaits` remembers the stream positions that it has awaited in vain (`overdue_sequences`), but no catalog version. Remembering the
lowest overdue version in the same way is the likely fix. No fix has been tried.
