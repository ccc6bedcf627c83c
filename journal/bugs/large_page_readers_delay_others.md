# Readers of large pages delay other clients (K37, open)

**Found by** the project's own measurements, as K37.

**Symptom.** An earlier measurement saw up to 0.4 s. With 200 connections that each request 8 pages of 100,000 members and read
nothing, another client's query took up to 40 and 112 ms in two runs on a loaded machine. The 0.4 s did not recur.

**Cause.** One page is one step of 10 to 30 ms on the engine thread, and another on a network thread.

**Fix.** None. Building and writing a page in steps would make a working path faster, and was not tried.

**Tests.** `limits/large_page_readers_delay_others`, which is expected to fail.
