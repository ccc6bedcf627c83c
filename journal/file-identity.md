# The identity of files

## Problem

Four scripted faults had one cause: a replica trusted whatever was at its paths.

- Only `identity` named its cluster. One log segment or `join-catalog.bin` left under a restored directory had the longer
  catalog, and retired a keyspace in the whole restored cluster.
- With an edited `genesis.json`, intact checkpoints failed validation, counted as corrupt, and were deleted everywhere.
- After `rm -r data`, syncs of the unlinked segment succeeded, and counted as one of an update's two copies.
- Spare copies of initialized directories started an empty, ready cluster with the same ID.

## Naming the owner

| Option | Result |
|---|---|
| Mix the owner into the checksums | Rejected. A foreign file would look corrupt, and corrupt files are discarded. |
| A longer header in each format | Rejected. Record checksums cover offsets, so the migration would decode and encode every record, and each new kind of file could forget the owner. |
| List the salts of old files in `identity`, and copy nothing | Rejected. The migration is one write, but one corrupt file then leaves all others without an owner. |
| **A `FileSystem` that adds a label to every file** | Chosen. The log and checkpoint code is unchanged, and the migration is a copy that knows no format. |

The label starts with the magic of a small file. With a magic of its own, version 1 would take every file for corrupt
after a mistaken downgrade, and delete the checkpoint. Now it stops at the version of `identity`.

The first plan migrated, and then loaded. A start with a wrong genesis would have labelled the files with it, and
refused the right one from then on. So the checkpoint is loaded once before the migration. Version 1 has nothing by which
to detect a foreign log segment, or an edit of the genesis that the checkpoint does not contradict.

The genesis hash omits peer addresses, on which no data depends. Peers still compare the whole genesis.

## Lost files

A link count detects neither a renamed directory nor `cp` over a file, and an inode number misses the latter. So an append
compares inodes, and reads the salt back: three system calls. Checking all segments would grow with the log, and the directory's
change time is too coarse to say when that is needed. Losing an older file is no worse than losing the disk a moment later, so
those are checked by a timer.

Appends of 4 KiB, alternately without and with the check, 3 runs of 3,000 each, on a machine with a load average of 18:

| Median append and sync | Without | With |
|---|---|---|
| tmpfs | 4.2, 3.9, 4.6 µs | 8.4, 8.0, 9.1 µs |
| Virtual disk | 550, 670, 655 µs | 416, 479, 465 µs |

The check costs 4 µs, which is under 1% of a sync. The second row shows no gain: the checked append always ran second.

The process exits instead of recreating its files. Its memory mirrors the log, and a new incarnation is how peers learn that a
disk cannot be trusted.

The manifest is overwritten in place, because a replacement through a rename needs space, and a full disk must be able to delete
segments. It cannot reveal a log whose end was overwritten with zeros, which looks like an older disk.

## Starting a region once

The right to vote on a genesis stream was a mark in `data/`, and a second deployment of the same bytes cannot be told from the
first.

| Option | Result |
|---|---|
| `mv` in the manual | Rejected. Any transfer to another machine is a copy. |
| Bind the mark to an inode or a modification time | Rejected. The first breaks a move between machines, and `cp -a` defeats the second. |
| Let the mark expire | Rejected. It depends on a clock, and protects nothing on the first day. |
| Draw the cluster ID at the first start | Rejected. Clients still reach an empty cluster at the same addresses, and pay again. |
| **A permit outside the replica's directory, consumed once** | Chosen. It costs one command, `latchdb bootstrap`. |

A replica that runs where `init` wrote it consumes its own permit, so local clusters need no command. A copy of the whole
cluster directory from before the bootstrap still has the permits, but then an operator must run the command again.

All three holders needed the mark, so one flipped bit in a founder's `identity` blocked every global seal. The last of three
votes already needed no log, and now needs no permit either.
