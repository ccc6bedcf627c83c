# Groups without backfill, and retirement

## Problem

`--no-backfill` added an inactive group, acknowledged every event that had fired at one replica, and activated the group,
all within one request of 4 s. Three faults were reproduced:

- An event that had fired in a cut-off pair of replicas reached the group after the heal. Their streams were not
  counted, so the catalog change became final without them.
- A million keys did not fit in the request, and the next run also acknowledged what had fired in between.
- After such a failure, `--backfill` continued the first command, and acknowledged every old event.

The cause of the first two: "old" meant "fired at this replica when the loop arrives", which depends on time and place.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Wait for a barrier, then acknowledge all that has fired, in the background | Discards every event that fires while one replica is down. |
| Each replica takes a point-in-time scan when it learns of the group | A restart loads the catalog before the keys, so the point in time is lost. |
| Keep a second value for each key, of the updates that preceded the group | Exact, but counters of a split region cannot be joined from state, and every join and snapshot would change. |
| Mark updated keys forever, and deliver only marked ones | Needs no barrier and no acknowledgement, but costs a record for each update and a name for each key for good. A cut-off pair also loses the events that it fires after the command has succeeded. |
| **Mark updated keys until a barrier completes, and acknowledge the unmarked events** | Chosen |

A key that has fired and is not marked has fired from updates that preceded the group. That holds in any order of
batches, after any restart and in the middle of a state delta, so the acknowledgements can be made by anyone at any time.

## Wrong guesses

- Marks were to be a table of their own in snapshots. Chunks are installed in any order, and a state delta can bring a
  key without an older mark, so a new event would have looked old. They now precede each record of their key.
- The first version kept classifying until a replica had applied the activation. A replica defers that until it has the
  acknowledgements, and meanwhile receives unmarked updates from faster ones. It must stop when the activation is decided.
- One replica's acknowledgements are not enough. If a key fired in the cut-off pair and the majority then updates it,
  the majority has marked it. So every member acknowledges what it knows to be old before it reports.
- Refusing `--backfill` whenever the file names a group without backfill would reject every cumulative schema file. The
  choice refers to the file's newest group.

## What remains inexact

A key that fired in a cut-off pair, and that the other side updates after the group was added, is delivered if both
replicas of the pair restart and apply that update before their own logs. No new event is ever discarded.

## Retirement

A count of unacknowledged events is outdated at once, so `schema retire` stops updates with one catalog change, waits for
the same barrier, counts, and then retires or reopens the keyspace. It counts once beforehand too. Otherwise a command
that cannot succeed, because a replica is down, would leave the keyspace refusing updates.

Retired keys stayed in the active log segment of an idle cluster, and in spare and reused segments of any. The first
checkpoint after a retirement now ends the segment and excludes all existing files from reuse. An immediate checkpoint
would purge them sooner, but would make every replica scan its store at the same time.
