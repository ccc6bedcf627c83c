# One Python core for blocking and asyncio callers

## Problem

Retry with dots, failover and session tokens are easy to get subtly wrong, so they should exist once. Python has two
calling conventions, and the package must be typed and have no dependencies.

## Options

| Option | Assessment |
|---|---|
| redis-py as the transport | Not built. It matches replies to requests by order, but `BATCH` replies come out of order. Its own resends would also hide lost replies, which decide between refused and unknown. |
| The asyncio client on a background thread | Not built. The thread does not survive the fork of a pre-forking web server. |
| Generators that yield I/O requests | Not built. The value sent back differs by request, which mypy cannot express. |
| Coroutines over a `Transport` protocol | Chosen. The blocking transport's coroutines never suspend, so one `send(None)` runs a whole call. `ParamSpec` gives each blocking method the signature of its coroutine. |

Framing, the handshake and the heartbeat are a state machine without I/O. Only the code that moves bytes exists twice.

## Measurements

A development build of three replicas, Python 3.11, on a shared 32-core machine with a load average of about 50. Each
row has three runs in sequence, not alternated. The CPU time is the client's, and is the more reliable column.

| Workload | Items a second | CPU per item, µs |
|---|---|---|
| Sequential `increment_counter` | 344, 376, 361 | 314, 295, 235 |
| `submit_updates`, 1,000 increments a call | 140k, 147k, 131k | 4.6, 4.2, 4.5 |
| `submit_queries`, 1,000 a call | 450k, 476k, 446k | 1.9, 1.9, 2.0 |
| 1,000 asyncio tasks, one request per increment | 10.7k, 9.2k, 8.0k | 81, 96, 111 |
| The same, coalesced per iteration of the event loop | 62k, 48k, 55k | 13, 16, 15 |
| 1,000 asyncio tasks, one query each | 10.0k, 13.0k, 12.4k | 84, 66, 71 |

Coalescing by itself gains about 6 times. Queries are not coalesced: they can share a request only within one session
and one wait, and `submit_queries` covers bulk reads. There is no hedging, because a blocking call would need a second
socket in flight.

A writer is created per keyspace. The Rust client has one per home region, which takes a TOML parser for the schema, and
Python 3.10 has none. The cost is one dot interval for each counter keyspace that a process uses.

## What went wrong

- **`WRITER` replied with an integer.** The IDs of the fifth replica onward exceed 2^53, and ioredis rounded them.
  Consecutive writers became one, and 24 of 50 acknowledged increments were dropped as duplicates. A rounded ID also
  collided with that of a redis-py client, which lost one. The reply is now a string.
- **A waiting query stayed at a lagging replica for its whole wait.** The replica replies `LAGGING` only when the wait
  ends, so a test took 60 s beside two healthy replicas. The client now waits at most 5 s per request.
- **A lost-reply test could not detect a dot that was released too early**, because the retry got the same dot back.
  Mutating the rule showed it. A second test puts another increment between the attempt and its retry.
- **`cargo install --git` with the checkout's target directory** looked like a way to save CI time. The packages have
  the same hashes as the checkout's, so cargo linked stale libraries. The install test has its own directory.
- **A conflicting round does not reveal its undisputed slots.** `FINAL` fails and `CONFLICTS` lists only disputed ones,
  so the tournament example has the game servers report them again under the ruling's key.
