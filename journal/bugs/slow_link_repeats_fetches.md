# A replay over a slow link never finished

**Found by** a model, with the script for [the limit of G2](heal_exceeds_link_bandwidth.md).

**Symptom.** A replica that lacked 32 MiB, behind a link of 2 MiB/s, had a third of them after 30 s, in which 56 MiB had crossed. It had not converged after 120 s.

**Cause.** A fetch timed out when one chunk took over 400 ms, and its repetition asked for another 8 MiB. The duplicates slowed the link further, until
they filled the suppliers' queues. They also delayed the chunks of a state delta until that was abandoned.

**Fix.** The timeout is at least three times the recent wait for a chunk, up to 5 s. A chunk extends the timeouts of its stream, and of the other fetches from its supplier.
A repetition is small on every route. While a fetch that has timed out is answered after all, no other is sent. The same heal took 18 s, and 32 MiB crossed.

**Cost.** If a supplier on a slow link fails, the next is asked up to 5 s later. A replica stays with a slow supplier for the rest of its fetch.

**Limits.** At 0.4 MiB/s, 10 MiB took 47 s, and 16.5 MiB crossed. State deltas were tried only at 5 MiB/s, where nothing was repeated. Their timeout is still 1 s for a group of 256 KiB.

**Tests.** `repair/slow_link_repeats_fetches` and `backlog_crosses_a_slow_link_about_once`.
