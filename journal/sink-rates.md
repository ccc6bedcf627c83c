# The rates of sinks

The measurements are from `benchmarks/measure_connect.py`, alternating on idle cores, unless they name a script. Each section concerns only its own change.

## PostgreSQL

One transaction for each row on eight connections gives at most 800 rows a second at 10 ms, and the peak has up to 1,000 prizes.
[The first design](connectors.md) had rejected batches, because a locked row delays its batch. Now a batch has a lock timeout of 100 ms, and is halved after any error
that a row can cause. A timeout shrinks later batches, because a slow trigger would otherwise fail each of them. More connections were rejected: 10,000 rows a second need 100.

| 20,000 rows, 10 ms for each transaction | Before | After |
|---|---|---|
| Rows a second | 683; 679; 688 | 94,850; 77,519; 96,147 |
| Connector CPU for a row | 169 to 184 µs | 19 to 25 µs |
| Peak memory | 76 to 82 MiB | 129 to 134 MiB |

The limit is 8 × 512 rows in 10 ms, or 410,000 a second. The new runs last only 0.2 s, so they show a burst, and not a table that outgrows its cache.

## Webhooks

Against a limit of 100 calls a second, `rate_limited_webhook_is_flooded` had 16,904 calls for 2,000 prizes, and now has 2,059. That is one run each.

| Option | Result, by reasoning |
|---|---|
| Only pause for `Retry-After` | Each pause wastes a full set of concurrent calls, and a token bucket with a small burst confirms only that burst in each pause. |
| Adapt the concurrency | One call at a time is still too fast for a near webhook. |
| **Pause, and then pace** | Chosen. The unit test requires 70% of the limit for bursts of 2 to 100 calls. |

A webhook can also limit one player. That event would keep pausing all others, so it waits alone once others have succeeded between two of its calls.
Instances do not share their limit, because only one delivers each shard's events.

## Idle triggers

Each trigger had four polling tasks in two instances. With over 16 triggers, the idle ones now share one request for each of those.

| 2,000 triggers | Before | After |
|---|---|---|
| Idle cores of two instances | 0.250; 0.218; 0.214 | 0.028; 0.026; 0.025 |
| The first prize of a trigger, median in ms | 10; 29; 21 | 71; 75; 55 |
| The slowest of 50, in ms | 17; 69; 128 | 123; 151; 122 |

The latency is the cost of polling ten times a second. A `FEED` that waits for any trigger of a pattern would remove it, and the rest of the CPU, but is a new query.
