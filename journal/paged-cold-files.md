# Paged cold files

## Problem

Every cold file kept its filter and its block index in memory: 2 and 5.3 bytes for each round with 64 UUID results. A season has 810 million
rounds, so that is 6.0 GB, and a scale model of a machine with 8 GiB refused rounds near day 44. A merge also built both in memory before it wrote them.

## Design

A file is divided into **partitions** with equal ranges of hashes. Each has about 2,048 records, one filter page of 4 KiB and one list of blocks.
The hash gives the partition by a multiplication, so memory holds only two offsets for each: 6.3 MB on day 90. The writer holds 64 partitions at a time.

| Option for the cache | Outcome |
|---|---|
| No filters for large files | Measured before. Sealed p99 rose from 17 ms to 70 and 2,290, because each new round read a block of every file. |
| Least recently used pages | Not built. Hashes are uniform, so every page of a file is equally likely, and the hit rate is the cached share whatever the policy. A new key needs a load unless *all* its pages are cached. |
| Whole filters, the smallest first (**chosen**) | Each file is probed equally often, so a byte of a small filter saves the most reads. Small keyspaces go first, since they then need no load at all. |
| Cached block lists | Not built. A list is read only after its filter has matched, and the kernel's page cache keeps it. |

The cache has 1/24 of the memory limit: 171 MiB of 4 GiB, or the filters of 89 million keys. An uncached filter matches everything, so a new key
takes the path that a false match always took: it gets an `Unknown` entry and a load. That load reads one page of each uncached file. The flush of a key that is
known to have no record now skips its lookup, which halves those reads.

Files of earlier releases keep their layout and their memory. A merge converts them, and the largest are rewritten alone while they take over half of the cache.

## Result

`benchmarks/measure_filter_cache.py` is a 1/256 model of day 90: 3.2 million rounds under a limit of 16 MiB, on three replicas of two idle cores. The files were in memory (`tmpfs`), so a real disk adds its reads.

| Measure | Model | At full size, extrapolated |
|---|---|---|
| Indexes and filters of the three replicas | 0.50, 0.67 and 0.60 MB | 127 to 173 MB, instead of 6.0 GB |
| Seal of a new round in an empty keyspace: p50; p99 of three runs | 8.1; 9.9, 9.9 and 10.1 ms | |
| The same in the aged keyspace, alternately | 8.0; 12.3, 12.2 and 14.0 ms | 2 to 4 ms more at p99 |

While 72,000 rounds a second arrived, one replica's store reached 22 MiB, probably because a round cannot leave memory before its load.

The first version checked the cache after every flush, which visits every file. `many_keyspaces_delay_eviction` failed on busy cores, and small files now share a check. It then held once.
But release 0.5.0 failed on those cores too, so that change has no measured gain.

## What remains

- Each new round costs about six page reads at each replica on day 90, by count. At the peak that is 2,000 a second. After a cut of 10 minutes, 187,000 rounds need them at once,
  and their feed events wait: a few seconds if the kernel has cached the 1.6 GB of filters, and a minute if not. A round that is new at the source of a delta
  has no old record at the receiver either, so a delta could say so.
- An old file is converted only if half of the free disk holds its copy.

## How the later parts fit the format

A block is [repaired from parity](block-repair.md) instead of by its range. A reader ignores what follows the offsets in the index, so each can append a section.

| Part | Design |
|---|---|
| Large values as indexed blocks | Records with one hash always share a block, and block lists hold only hashes. So a part of a value is a record of its own, whose hash is that of the name and the part's number. The key's record lists the parts, each with its first member or score, its count and its stamp. A rank reads that record and one part, and a flush rewrites only the changed parts. |
| Shipping files | A file names no replica after its label, and name hashes are equal in the whole cluster. Checksums cover the salt and the offset after the label, so the bytes can be copied as they are. The index comes first, and a missing partition is fetched on demand. Stamps are local to the writer, so the manifest gives a shipped file one stamp that replaces all of them. |
| Repair of one block | The block list gives the range of hashes of a damaged block, and the partition that of a damaged list. A peer answers with its newest records of that range, which are joined like a delta. The range is then recorded as empty in the manifest until a merge drops it. A filter page is rebuilt from its own blocks. |
| Incremental backups | Files never change, and the number and salt identify one. A backup is a checkpoint and the files that the last one lacked. |
| Digest sums by hash range | A flush already computes what each record adds to the digest. A section holds those sums for 4,096 fixed ranges, and a merge adds its inputs' sections. |
