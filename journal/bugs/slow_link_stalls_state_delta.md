# A state delta over a slow link was abandoned again and again

**Found by** an independent tester (a model).

**Symptom.** At 1 Mbit/s, 3 MiB that need 24 s had not arrived after 70 s, in 2 of 13 heals.

**Cause.** A snapshot shard stalled after 1 s without a group of 256 KiB. Each stall requested the whole window again, and the fourth abandoned
the shard. The duplicates then delayed the next attempt. A fetch of the whole backlog could also start 200 ms before the request for the delta.
The groups were then queued behind its replies, and the backlog crossed twice.

**Fix.** No format changes.

- The timeout is three times the recent interval between arrivals, from 1 to 10 s. The longest timeout applies to all sources.
- Any group of at least 32 KiB, and any full chunk of a fetch, postpones the stalls of all shards of its source.
- The size limit of a shard's groups doubles from 32 KiB, so that the first measurement precedes the fourth stall.
- Until the first group arrives, a stall within a region repeats the request for one group.
- A receiver that only waits sends keepalives.
- A direct fetch within a site asks for one chunk at first, and then for what the link carries in a second.

Three heals took 28, 28 and 31 s, and 3.5 to 3.9 MiB crossed. A first attempt without the last rule took 67, 27 and 30 s, and up to 7.7 MiB crossed.

**Cost.** On a slow link, a failed source is replaced up to ten times later. A large fetch within a site takes one more round trip.

**Tests.** `repair/slow_link_stalls_state_delta`, `delta_finishes_over_a_slow_link` and `delta_finishes_over_slow_links_between_regions`.
