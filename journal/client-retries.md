# Retries, hedges and dots in the client

[Counter dots](counter-dots.md) later ended the reuse of sequences, and the benefit of hedging an increment.

## Problem

A replica that dies silently must not move acknowledgement p99.9 beyond 100 ms. No retry may count an increment twice,
and the dot tables of the replicas must stay small.

## Hedging

Measured with `client_speed latency`: 20,000 single increments a second for 10 s, open-loop, on three local replicas,
with SIGSTOP to the preferred one after 3 s. The three cases ran alternately, three times, at a load average of 40 to 80
on 32 cores. Every increment was acknowledged.

| Case | p99, ms | p99.9, ms | Hedges, of about 9,000 requests |
|---|---|---|---|
| No fault | 15.3, 8.6, 8.8 | 25.5, 14.4, 17.7 | 19, 2, 6 |
| Pause, with hedging | 9.0, 14.9, 11.2 | 19.3, 29.0, 20.2 | 9, 13, 9 |
| Pause, with the 2 s heartbeat only | 2,000 in each | 2,000 to 2,100 | 0 |

Few hedges are needed because the first one marks the replica as stalled, and new requests go elsewhere.

A plain 5% hedge budget was rejected on paper: overload drains it, and a death then needs a hedge for every request in
flight at once. So the budget has a reserve that only a stalled replica can draw on. Latency samples are capped and
rate-limited, because the thousand late replies after one pause would otherwise raise the hedge delay to seconds.

## Dots

Dots are assigned when a batch is submitted, not when an increment is added, because the region is not known earlier.
That packs the batch a second time: an increment costs 83 to 99 ns of client CPU, against 49 to 54 ns for a `max`.
Patching the bytes in place was not tried, since one client core already outruns a replica.

A refused increment would leave a permanent gap in its writer's run at every replica, and overload refuses many. Taking
a new writer costs as much as the gap. So the client reuses a sequence once every attempt with it has been refused.
Keyspaces with a home region get one writer for each home region, because each region has its own dot table.

## Mistake

The first `build_retry` returned every unknown update. `SEALED` after `UNKNOWN` stays unknown for good, so the obvious
loop "retry until nothing is unknown" would never have ended. Found while writing that loop for the manual. An update
whose last error is permanent now has no retry.
