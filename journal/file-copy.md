# Copying files to an empty replica

## Problem

An empty replica got a state delta with every record, and joined, evicted and merged each again. By the scale model that takes 7 to 9 hours on day 90 of a season.
The target is 300 MB/s, and to serve within 15 s plus the time of the mutable keys.

## Options

| Option | Outcome |
|---|---|
| Cold files as a section of the state delta | Not built. Stubs, stamps and the totals of the files fit only the checkpoint that names them. A delta has none of those, and a store that has applied one batch cannot adopt them. |
| A download before the replica starts | Not built. For two hours it would answer no probe, and vote on no `Close`. |
| Loading the copy into the running process | Not built. The store must still be empty, and its epochs, its history and its scans would need a second way to start. |
| Staging while the replica runs, and then a restart (**chosen**) | A start already distrusts its disk, so no rule of replication changes. The restart is an `exec`, which keeps the process ID. |
| A source that pins its files for the receiver | Not built. Two hours of merges could fill its disk, and its restart would lose the pins. |
| A source without state (**chosen**) | The receiver lists the files again when one is gone, and keeps the others. The largest go first, since they are merged least often. |

One rule is new: the copied checkpoint must dominate what the receiver has applied, because its peers may have counted its own checkpoint as a copy. It also gets
the receiver's catalog, removals and stored lengths. The result is the disk of a replica that has installed a state delta, written a checkpoint and crashed.

The receiver verifies each file by reading it back from its own disk, which covers the source's disk, the network and a torn resumption at once.

## Result

`measure_season.py --scale 32 large_rounds rebuild`: 1.0 GB of cold files and 625,000 keys in memory, on three replicas of two idle cores, in `tmpfs`.
One build alternated between a threshold above that size and the default.

| | Until ready, s | CPU of the receiver, s |
|---|---|---|
| State delta | 8.5; 9.1; 7.3 | 20.7; 21.4; 18.1 |
| Copy | 5.0; 4.9; 5.5 | 4.6; 4.2; 4.4 |

The receiver's threads were not pinned until it was ready, so the delta used more than two cores. It is therefore faster here than the 64 MB/s of the earlier model.

From the offer to the restart, nine copies took 2.1 to 4.7 s, which is 215 to 480 MB/s with the verification and the checkpoint. The spread was not traced. On a shared
virtual disk, one copy of the [day-90 model](day-90.md) took 6.0 s for 1.87 GB, or **310 MB/s**. A source in a cgroup of 256 MiB peaked at 183 MiB.

With a threshold of 0, 1,121 random schedules of the simulator made 252 copies, also after damaged files and two lost disks, and with a spanning region. The one that failed does so without copies too. They do not copy by default, because that would move the seeds of the mutations.

## Wrong guesses

- The first fault script expected a copy from a young cluster. The empty replica instead replayed two thirds of the log in the 250 ms before its first delta request, and was then no longer empty.
- A setting with a plain default appears in every generated configuration, which release 0.5.0 then rejects. It is optional for that reason.

## What remains

- **The replica serves only after the whole copy:** about 2 hours on day 90, if that rate holds. To serve earlier it would start from the checkpoint, with files whose missing
  blocks a read fetches. The source would then have to pin them, and its loss would leave a serving replica with keys that it can never complete. That replica must also
  count in no majority and no audit, and supply no delta or backup. None of this has a model.
- Only a member of the same region is a source, so the first replica of a new region still gets every record.
- One source supplies everything, at up to 500 MB/s. Its latency meanwhile, and TLS, were not measured.
- A source with a memory limit that is over 11% larger, and more than half of the receiver's limit in use, is not copied: the load of a checkpoint evicts nothing.
- The progress is only in the log.
