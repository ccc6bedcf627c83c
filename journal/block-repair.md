# Repairing one block

## Problem

One flipped bit in a cold file made its replica discard all its files, and copy a peer: 54 s for 4 GiB, and by extrapolation 7 to 9 hours on day 90. The target is to repair the block alone, within 1 s.

## Options

| Option | Outcome |
|---|---|
| Fetch the block's range of hashes from a peer, as [planned](paged-cold-files.md#how-the-later-parts-fit-the-format) | Not built. The peer must walk its whole table for the keys of that range, since its index has another seed. The key count and the digest of the files include the lost records, so both need sums by range. Closed counters cannot be joined across frontiers, and tokens must cover the peer's state. It also fails without a healthy peer. |
| A parity file beside each cold file | Not built. It must read each new file again, and has a life cycle of its own at starts, merges and backups. |
| Reed-Solomon inside the file | Not built. It restores any four sectors instead of one in each of four lanes, but ties the format to one library's code. |
| XOR parity inside the file (**chosen**) | No message, no manifest entry, and no knowledge of records. The writer already has each segment in memory. |

The result is the original bytes, so no frontier, stamp or digest changes. The write needs no sync: if a power loss undoes or tears it, the next read repeats it.
A sector that the disk cannot read is rewritten whole and aligned, which makes a disk replace it.

## Result

| Measure | Value |
|---|---|
| Disk space | 2.1% of a large file by count, and about 4 KiB for a small one |
| Reads of one repair | Up to 256 record headers and the segment: 1 MiB in about 500 reads |
| `flipped_bit_causes_rebuild`: seven damaged files and no running peer | All 4,000 rounds were read, and all files had their original bytes. The whole script, with the start of its cluster, took 2.4 s on busy cores and `tmpfs`. |

The cost of the checksums and of the XOR to a flush or a merge was not measured. By count, it is two more passes over each written byte.

## Limits

- Two bad sectors in one lane of a segment, or one in the first sector of a file if that is unreadable or hits both copies of a header, still cause the full rebuild. So does any damage to a file from before wire version 8, until a merge has rewritten it.
- The background verification reads no parity. A damaged record leaves its 1 MiB unprotected.
- Only a warning in the log shows a repair.
