# Incremental backups

## Problem

Every backup was full, at 27 to 45 MB/s. By the scale model, one takes 15 to 21 hours on day 90 of a season.

## What a later backup has

| Option | Outcome |
|---|---|
| The cold files that the last backup lacks | Not built. Each merge would upload old data again, every replica has other files, and memory would be copied whole each time. |
| Chunks that are named by their hash | Not built. The replica would still read and encode everything. |
| A state delta from the frontier of the last backup (**chosen**) | Any replica can continue a chain, also after a restart. It reuses the selection that heals use. |

A restore joins the parts, so an earlier part must have nothing that the last one lacks. Three things could break that:

- **Undecided batches.** A backup includes them, and one may be discarded later. Its update would then change a final value. They follow an empty chunk,
  and a restore takes them only from the last part.
- **Lost updates.** A replica writes a full backup unless it has everything that the last one saw, and no stream has had a lossy `Close` since.
- **Writers.** Each backup has the whole table, so only the last counts.

A replica keeps 128 earlier frontiers, whose spacing grows with their age. So a later backup repeats the changes of a few percent of the interval before it.
A replica that was rebuilt since has no such frontier, and writes a full backup.

A part is written first, and a small manifest that names the whole chain commits it. So the next backup reads one small object, a restore can name every
missing part at once, and of two simultaneous backups only one gets the number.

## Speed

The replica took one chunk of 64 KiB every 0.9 ms, and only while a request waited. It now takes every chunk that a job has encoded, and prepares one reply while
the command processes the previous one. The command writes on a second thread. These changes were not measured separately.

Three replicas on eight idle cores had 200,000 rounds of 2.3 KB under a limit of 128 MiB, with all files in memory (`tmpfs`). The builds ran one after the other, not alternately.

| Backup | Size | Seconds | MB/s |
|---|---|---|---|
| Full, before | 467 MB | 8.75; 8.85; 8.73 | 53 |
| Full, now | 467 MB | 2.79; 2.90; 2.91 | **160** |
| Full, now, under a limit of 32 MiB, so that 95% is cold | 467 MB | 1.93; 1.87; 1.85 | **242** |
| After 4,000 more rounds, 9.2 MB | 9.3 MB | 0.18 | |

**The target of 200 MB/s is met only on a store that is mostly cold.** The keys in memory are still paced at 70 MB/s, to protect the engine. The rest is one request at a time, whose
Base64 and JSON take about 1 ms a megabyte at each end. S3 was tested only against a mock, for correctness.

## Verification of the earlier parts

A backup checked only the sizes of the earlier parts. After one flipped bit, every later backup reported success and could not be restored, in a directory and in S3.

| Option | Outcome |
|---|---|
| Comparing ETags or modification times | Not built. They detect a replaced file, but not a flipped bit. |
| Verifying some parts in each run | Not built. A backup could still succeed and be unrestorable. |
| Reading every part with the code of a restore (**chosen**) | A part that is damaged, or cannot be downloaded, is named, and the backup is full. |

Each backup therefore reads the whole chain once, before its snapshot begins, and the replica does no extra work. On S3, that is one `GET` for each of up to 399 parts,
their bytes as egress, and room for the largest in `TMPDIR`. The times in the table above exclude it, and it was not measured on a large chain.
`--no-verify` saves that read. It is off because the backup may then be unrestorable, and suits storage that verifies its own checksums.

## What remains

- A restore reads every part twice, and from S3 it needs room for all of them in `TMPDIR`.
- A failed command can leave a part that no manifest names.
