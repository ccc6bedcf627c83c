# Eviction against release 0.5.0

## Many keyspaces

With 4,000 keyspaces, a flush has about ten keys and takes a few turns. In a profile of `many_keyspaces_delay_eviction`, the engine spent most of its time in
loops over all keyspaces, once or twice in each turn.

| Loop | Share of all samples, in its largest function | Change |
|---|---|---|
| The search for sweeps | 5.2% | It runs every 100 ms, and after a new group or a flush in a keyspace with groups. |
| The measurement of memory after each batch | 4.2% | A small batch pays for 64 keyspaces. |
| The start of loads | 3.0% | A flag says whether any keyspace has a queued load. |
| The watermarks | 2.5% | None |
| The closes of keyspaces, which 0.5.0 lacks | 2.1% | They are read only after a change of the catalog, or while one is pending. |

On three shared cores, the earlier build refused 7,200 of 120,000 updates and evicted 52,722 keys. Directly afterwards, the new one refused none and evicted 77,521, and
in another run 76,809. Release 0.5.0 was not run beside them, and the changes were not measured separately.

## Ageing tallies

[The heal of an aged store](aged-heals.md) had 7 to 100 times more refused updates than 0.5.0 while its tallies aged. The guess there was the sort of each tally's stamps
in a flush. That was wrong: the threads that flush used 15% more samples for 10% more bytes, and the sort was not among the largest functions.

One cause was `RecentEvents::extend_mark`, with 11% of the engine's samples, all in the first 30 s. Every other region is unreachable for a moment at a start, which began
30 s of tracking, and a mark is a cache miss for each win. That run refused 81,673 updates, against 20,645 for 0.5.0. The tracking now outlasts an absence only by three times its length.

**That did not end the regression.** With that change, two runs refused 2.6 and 3.0 million updates, and 0.5.0 between them 34,000. Those builds had no link-time optimization.
A later pair, under the profiler, refused 46 million with four more state deltas and 95 slow turns, against 4.6 million for the build before all these changes. That collapse is not explained.
Each replica has one nearly saturated core there, so a few percent of CPU time decide how many updates are refused and retried.

| Remaining difference from 0.5.0 | Measured |
|---|---|
| The threads that flush and merge | 25,200 samples against 21,900, in the profile of two regions |
| The threads of the peer connections, which now use QUIC between regions | 8,600 against 5,800, in that profile |
| One region that evicts at 400,000 wins a second, one run each | 3% more CPU time, 15% more flushed bytes, and 17,000 refusals for a backlog against none |

The additional bytes are probably the stamps of events. Records that append would remove the rewriting of each tally, which is most of a flush.
