# The encoding of deltas and snapshots

## Problem

Every update crosses the network to every replica, with a budget of 16 bytes including batch headers. At 200 replicas a
batch has only about 30 updates, too few for a general compressor, and each payload is decoded 200 times.

## Format

A record is one header byte (kind, path flag, keyspace index), the name, and varints. The name is front-coded against the
previous one. An increment carries its dot only if it does not follow the previous dot. A tally event is an 8-byte hash,
without an amount if that is 1. Snapshot chunks use the same name encoding.

The origin drops updates that its state contains: 7 to 10% of the benchmark's, nearly all of them maxima.

## Options

`measure_store`, 30 million keys, the `peak` mix, batches of 30, one writer a batch. Sizes are exact. Times are one run on a
loaded machine (see `key-table.md`), as the 5th percentile of the whole join in ns an update.

| Name encoding | Bytes an update | Join |
|---|---|---|
| `player:12345678`, literal | 20.2 | 73 |
| Front-coded | 13.1 | 96 |
| Front-coded, trailing digits at two a byte (**chosen**) | 9.2 | 61 |
| UUID, front-coded | 40.9 | not comparable |
| UUID in 16 bytes (**chosen**) | 20.5 | 84 |

Packed digits are no slower to decode than a literal, because a fixed-size store replaces a copy of variable length.
Only lowercase UUIDs with hyphens are packed. With UUID names the 16-byte budget cannot be met by encoding alone: the name
has 122 random bits.

A snapshot takes 10.1 bytes a key before compression. The benchmark creates keys in numeric order, which favours front
coding; in random order a name costs about 3 bytes more.

## Packed chunks

A byte that a region receives and relays costs each member about 17 ns, so compression pays there even at several ns a byte.
A packed chunk has five columns: record headers, name lengths, name suffixes, the first four bytes of each payload, and the rest. Each is one
Zstandard frame at level 1. It exists only on the wire, so checkpoints and backups need no second reader.

`measure_store --partition-s`, Zipf keys, the majority's delta, in MB:

| Keyspace | 1 minute | Packed | 10 minutes | Packed |
|---|---|---|---|---|
| Counters | 71 | 42 | 132 | 78 |
| Maxima | 25 | 15 | 49 | 31 |
| Leaderboard | 20 | 8 | 20 | 8 |
| Rounds | 21 | 12 | 213 | 121 |
| Tallies | 46 | 38 | 258 | 222 |
| All | 182 | **115** | 671 | **460** |
| Zstandard without columns, from every eighth chunk | | 136 | | 512 |

Packing takes 2 to 4 ns for each unpacked byte, and unpacking 1.2 ns: an installation of 1.10 s became 1.31 s. One run each, on a loaded machine. A first version
that appended to vectors needed 2.2 ns. Within a region each byte is sent once, so chunks are not packed there.

Two ideas were not built. Differences between consecutive numeric names would remove most of the 3.3 bytes of a name, but only because the benchmark
derives its names by multiplication. Sorting each group by name would save 1.6 bytes a key by arithmetic, and lose the entry order that makes lookups cheap.

## Not built

- **Sorting a batch by name.** Among 30 random 8-digit names, neighbours share about one more digit, which saves half a byte.
  It would also break runs of dots, and each break costs about 10 bytes.
- **Coalescing updates to one key within a batch.** Increments keep separate dots, and the hot leaderboard's updates go to
  different members. That leaves maxima, of which the origin already drops those that add nothing.
- **A second chunk version.** The state delta of a 10-minute partition has 671 MB. By arithmetic, relative slot timestamps
  would save 48 MB, implicit slot indexes and lengths 19 MB, and omitting the tally amounts of 1 about 20 MB: 13% in all. Event
  hashes and slot values are random. That does not pay for a second reader of checkpoints and backups.
- **Key IDs instead of names.** They need a dictionary that all replicas agree on.

## A costly case

A writer whose increments are partly rejected, or partly forwarded to a home region, leaves gaps in its sequence. Each gap
is one more 16-byte interval in the dot table for good. An increment of 0 is sent, although it changes no key, so that it
leaves no gap.
