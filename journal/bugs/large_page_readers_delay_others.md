# Readers of large pages delayed other clients (K37)

**Found by** the project's own measurements, as K37.

**Symptom.** With 200 connections that each request 8 pages of 100,000 members and read nothing, another client's query took between 30 and
117 ms, depending on the load of the machine. An earlier measurement saw up to 0.4 s.

**Cause.** One page was one step of 10 to 30 ms on the engine thread, and a small query could wait for two of those.

**Fix.** A page of `FINAL` or `REACHED` grows by 4,096 entries in each turn. Only the first request of each queue has a partial page, which
bounds their memory. A page of `REACHED` is still built at once while the session's token has queued statistics, because its first entries could miss them.

**Not changed.** A network thread still encodes a page in one step.

**Cost.** A page starts again if its key has to be loaded or sorted meanwhile. The scores of one `REACHED` page can be milliseconds apart.

**Tests.** `limits/large_page_readers_delay_others`, and `large_page_takes_one_step_for_each_4096_entries`.
