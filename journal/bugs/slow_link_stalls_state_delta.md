# A state delta over a slow link is abandoned again and again

**Open.** The attempt below is not part of the product.

**Found by** an independent tester (a model).

**Symptom.** At 1 Mbit/s, 3 MiB that need 24 s had not arrived after 70 s, in 2 of 13 heals.

**Cause.** A snapshot shard stalls after 1 s without a group of 256 KiB. Each stall requests the whole window again, and the fourth abandons
the shard. The duplicates then delay the next attempt. A simulator with a bandwidth limit showed a second cause: a fetch of the whole backlog
can start 200 ms before the request for the delta. The groups are then queued behind its replies, and the backlog crosses twice.

**Attempt.** It changed no format, and had five parts:

- The timeout is three times the recent interval between arrivals, from 1 to 10 s. The longest timeout applies to all sources.
- Any group of at least 32 KiB, and any full chunk of a fetch, postpones the stalls of all shards of its source.
- The size limit of a shard's groups doubles from 32 KiB, so that the first measurement precedes the fourth stall.
- Until the first group arrives, a stall within a region repeats the request for one group.
- A receiver that only waits sends keepalives.

**Result.** In the simulator, a delta of 2.4 MB over connections of 48 KiB/s finished in 73 s with each of four seeds, which is the time for the
fetch and the delta. Without the fetch's chunks as progress, one seed had not finished after 100 s. On real processes, three heals took 67, 27 and 30 s,
and 7.7, 3.3 and 3.8 MiB crossed. The first is too close to the script's 70 s, and was not traced. Most tests of repair were not run with the change.

**Next.** Limit the size of a fetch until its link is measured, so that the backlog crosses once. Test a slow link between regions, where a stall
asks other owners for the whole window.

**Test.** `repair/slow_link_stalls_state_delta`, which fails only sometimes.

The code of the attempt is `experiments/slow-link-state-delta.patch`.
