# Backups and baseline imports

## What a backup contains

A snapshot of one replica lacks what another region acknowledged in the last one-way delay, or during a partition.

| Option | Outcome |
|---|---|
| Snapshot at once | Built as a mutation of the final code. With a 400 ms round trip, the test's backup lacked an increment that was acknowledged before the command began. |
| The command collects a session token from every replica | Not built. The catalog has only peer addresses, so the operator would have to list every client address, and a forgotten one would go unnoticed. |
| The source surveys its peers | Chosen. The members are known exactly, and so are those that did not answer. The same message confirms that a removal is logged at a second failure group. |

The client pulls chunks, so that a slow or dead client stops the scan instead of filling a queue. A stopped scan still
buffers overwritten keys, hence the idle timeout and the backlog limit.

Restored data counts as batch 1 of each region's genesis stream. No replica can supply that batch, so a wiped replica
falls back to a state delta.

The first restore copied the chunks unchanged. Counter columns then kept their region IDs, so it needed every region of
the source: a dropped region would leave a column that no stream covers, and that a region added later would take over.
That is the wrong demand after losing a region. A restore now moves each total into column 0, and gives every region all
dots.

## Importing counts whose prizes are paid

| Option | Window in which a payer sees a paid prize |
|---|---|
| Import, then `FEEDACK` | Between the two. The payer would have to be stopped everywhere. |
| Acknowledge first, then import | Another replica applies streams in any order, so it can see the count first if the import fails over. |
| Import, then add the trigger without backfill | None, but a player whom the import lifts over the threshold (98 old and 2 new wins) is never paid. Kept as the advice for triggers that need several rows. |
| One batch for the update and its acknowledgements | Chosen. |

One batch was not enough. A state delta installs table by table while the replica answers queries, so a key can arrive
before its acknowledgement. `FEED` now holds events back during an installation. Without that rule, the test's payer
received a full page of 100 paid prizes.

That test passed twice with the rule removed before it could fail. First its payer reused one session, and a session that
has seen part of a state delta waits for the rest. Then its group happened to precede its keyspace in the snapshot.
Before either, three attempts failed to cause a state delta at all: the partitioned connection buffered the whole import
and delivered it at the heal. The test now overflows that queue with long keys.

## Figures

One run, development build, three local replicas on a 32-core machine with a load average near 55, 2,000,000 tallies
with sequential names: import 10.3 s, backup 1.3 s, CSV export from the backup 3.0 s.

## A complete backup without every replica

The first survey asked for applied frontiers. After a restart, no holder knows that a stream's last batch is committed, so
nobody applies it until the `Close`, which needs all three holders. Every member answered, and the backup lacked an
acknowledged update.

| Option | Outcome |
|---|---|
| Wait until every logged batch is decided | Correct, but a backup fails whenever a stream cannot be closed, which is when one is most needed. |
| Apply a batch that two holders have logged | Not built. It adds a second commit rule to the safety core for the sake of backups. |
| Store the batches in the file | Not built. Restore streams chunks, and would have to load the whole store for each replica directory. |
| Apply them to a copy of the keys that they name | Chosen. The copy's chunks join with the snapshot's, so readers of the file are unchanged. |

Such a batch may also be unacknowledged. Its outcome was unknown to its client, so a backup may have it.

A holder with no record of a stream looks like a secondary mirror that was never sent one. So a holder counts only if its
log has the ID that the stream's descriptor names. A disk that was rolled back under the same ID is not detected.

A second backup to the same name unlinked the first one's partial file, and the first then renamed the second's. Found by
reading. Partial files now have unique names.
