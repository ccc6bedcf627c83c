# Counter dots

## Problem

Every replica kept each region's applied dots as intervals, and skipped an increment whose dot it had. Two replicas could
each accept a different increment under one dot and reply `OK`. Each then dropped the other's, so totals depended on the
order of application, and `FINAL` differed. The repair of the digest mismatch joined both states, and changed a sealed 73
into 1917. Our own advice caused it: reuse the number of a refused increment, while stock clients resend silently. Any
number was a valid writer ID, every writer and gap was kept forever, and a region that was added after a restore had none
of the restored dots.

## Options

| | Grants and floors | A writer belongs to one stream |
|---|---|---|
| Who deduplicates | Every replica, by dot, key, path and amount | The origin, before it logs |
| State that values depend on | A hash of each recent increment. At 1.4 million increments a second, 8 bytes and 5 s: 56 MB in every replica and every state delta (estimated). | None |
| Forgetting | Needs logged floors from every granted stream; a stream that cannot close fills the window | Local, at any time |
| New protocol | Grants, floors, deferred batches | None: `Close` already names a successor |
| Sections of a batch applied at different times | Floors wait for the last section | Only ownership does |
| Increments in flight at a frozen origin | Hedged within 30 ms | Wait for the `Close` |

Grants and floors were model-checked, and not built. We chose the second design. It keeps incompressible bytes out of state
deltas, and a bug in its tables cannot make replicas differ. With few origins, most updates are forwarded anyway.

A plain window of recent dots at each replica is unsound, because streams are applied in different orders. A fixed cache of
hashes, indexed by dot, would fail retries at random. Logging each hash would add 4 to 8 bytes to an increment of 9.

## Rules

- `WRITER` logs a random ID, and replies once that batch is applied. An ID that only its issuer knew would leave a writer's
  first increment unresolved after a crash. One commit for each of 150,000 pipelined requests would take minutes, so a batch
  that is used up is followed by one twice as large, up to 256.
- The writer passes to the successor in each `Close`, so stock clients keep it through restarts. An origin follows the
  applied `Close` entries from the stream that *registered* the writer, which proves that it has every earlier dot.
- Replicas of the writer's region hash each increment as they apply it, from the key's table hash. A retry gets `OK` if this
  fingerprint matches, `ERR` if not, and `DUPLICATE` if it is forgotten.
- A table forgets its least recently used writers, and records the latest such use as its *horizon*. A registration at or
  below the horizon is ignored.
- A state delta replaces the tables of the regions that it adopts.
- A home region logs increments of writers that other regions own. Each gets an *alias* there, which belongs to the successor
  of the genesis stream. Requiring a writer of the home region was simpler, and would have broken released programs.
- A restore gives each writer to the genesis stream of the region of the same name, or else of the first region.

## Model

`tools/models`, `stream_writers`: three streams, uncommitted entries that a `Close` discards, state deltas,
and replicas that forget anything at any time. No search found a violation.

| Search | States |
|---|---|
| One dot, two keys, 6 entries, exhaustive | 1,467,058 |
| The same for an alias | 1,954,127 |
| Two dots, 4 entries, exhaustive | 9,169,488 |
| 12 dots, 50 entries, 400,000 random executions | 10.2 million |

With two dots and 5 or 6 entries, the search had not ended after 15 minutes and 3 GB. Each of 13 mutants has a counterexample.
Three of them were first drafts:

| Mutant | Counterexample |
|---|---|
| `OwnerFromLastIncrement` | A third stream succeeds the second, before its origin has applied the tail of the first. |
| `ForgetWithoutHorizon` | A replica applies a successor's increment, forgets the writer, and then applies its registration. |
| `DeltaJoinsTables` | The source forgot the writer and then saw more dots. The join takes the receiver's old entry as complete. |

The simulator found what the model leaves out. A forwarded increment got `SEALED`, with a frontier of its region only, as
suffices for a home region. The forwarder then read the key as pending.

## Measurements

`measure_store --distribution zipf --cpu-time`: 30 million keys, 1,000 writers, four pairs of runs that each shared one core
of a busy machine, with two phases each.

| | Before | After | After / before |
|---|---|---|---|
| Apply, ns an update | 129 to 206 | 124 to 214 | 0.96 to 1.04, median 1.00 |
| Validate, ns an update | 175 to 258 | 179 to 248 | 0.96 to 1.07, median 1.02 |
| Payload, bytes an update | 9.2 | 9.2 | |

We had expected appliers to get faster. They still record runs, for state deltas and backups. The first version was about 6%
slower in a profile, because it hashed every region's increments and did not prefetch writers.

`client_speed latency`, 20,000 increments a second for 10 s on three local replicas, with a fault of the preferred one after
3 s. Every increment was acknowledged.

| Fault, three runs | p99, ms | p99.9, ms | Maximum, ms |
|---|---|---|---|
| None | 9, 18, 15 | 12, 28, 21 | 13, 31, 28 |
| SIGKILL | 6, 18, 12 | 7, 349, 16 | 333, 357, 330 |
| SIGSTOP | 6, 22, 16 | 1,400, 1,300, 1,300 | 1,400, 1,300, 1,400 |

The pause is the price of this design: with hedged increments, p99.9 was 19 to 29 ms. Only the requests in flight wait. Later
ones have a writer of another replica, and the other updates of a hedged request take effect at once.

150,000 writers with one increment each, under a memory limit of 4 MB, leave a store of 1.2 MB.

## What later changes must keep

- An origin may own a writer only once it has joined every section of its predecessors' batches, and must keep a dot as
  unapplied until it has joined the section that has it.
- A table names streams that may have closed long ago. A replica that forgets a closed stream must first advance those names,
  and the successor of the genesis stream.
- The dot sets of storage version 1 are kept, because nothing proves that its last batch has been applied. They do not grow.
