# Log format and disk pacing

## Problem

An acknowledgement waits for two `fdatasync` calls, and its p99 must stay under 10 ms, also while a checkpoint of a
gigabyte is written to the same disk. Recovery must keep every synced record, tell corruption from a torn write, and
never read stale bytes as a record.

## Format

These choices rest on reasoning and on crash tests. Only the pacing below was measured.

| Question | Options | Choice |
|---|---|---|
| Where does the log end? | Stop at the first bad record. Or scan on. | Scan on. Stopping turns one flipped bit into the silent loss of the rest of the segment. |
| Torn or corrupt? | "A valid record after a bad one means corruption." Or store the synced length in each record. | The synced length. In a pre-written file the sectors of one append persist in any order, so the first rule raises false alarms after an ordinary power loss. |
| Corruption of the last append? | Accept it as torn. Sync a footer. Write an unsynced marker. | The marker: one more `pwrite`, no more syncs. |
| Stale records in a reused segment, or a payload that looks like a record? | Zero the file again. Or salt the checksum. | A random salt, plus the offset. Its high half is also the record's tag, so scanning unused space is one comparison per 4 bytes. |
| A flipped bit in the salt? | Lose the segment. Or store the header twice. | Twice; 24 bytes. |
| A restart after a failed sync? | Read the file. Or sync, evict the cache, then read. | Evict. Linux marks the pages clean after a failed sync, so a new process would read, and vouch for, records that are not on the disk. |
| First segment of a run? | Full size. Or 16 KiB, growing fourfold. | Growing. A thousand idle replicas on one machine would otherwise write 32 GiB of zeros at start. |

The in-memory file system tears writes in 16-byte units and drops directory changes independently of one another. With
512-byte sectors, short test records would almost never tear. The crash test asserts that some did.

## Pacing

`cargo run --release -p latchdb-disk --example append_latency` appends 4 KiB every millisecond, open-loop, while two
incompressible 1 GiB checkpoints are written. Measured on a shared 32-core virtual machine, ext4 mounted with `discard`.
Each figure is one run; the variants ran one after another, not alternately.

| Variant | p99, ms | Maximum, ms |
|---|---|---|
| No checkpoint | 0.56, 0.54 | 2.2, 2.5 |
| One sync at the end | 199, 213, 190 | 249, 241, 219 |
| Sync and evict every MiB | 41, 22 | 54, 34 |
| The same, with no old checkpoint to replace (1 GiB only) | 0.80, 0.93, 0.75 | 1.2, 4.1, 2.8 |
| Sync every MiB, and truncate the old file in 16 MiB steps | 2.4, 2.2, 2.1 | 7.3, 9.7, 4.0 |

The wrong guess was that paced writes would be enough. They removed the stall from writing, but the rename then freed the
old gigabyte in one step, and appends stalled for up to 54 ms. A benchmark that writes only one checkpoint does not see
this. The writer now keeps the old file open across the rename and shrinks it in steps, unless it has another hard link.

The median stayed between 0.29 and 0.39 ms in every variant. `sync_file_range` was not tried: `fdatasync` is portable,
and the paced writer reached about 800 MiB/s with it.
