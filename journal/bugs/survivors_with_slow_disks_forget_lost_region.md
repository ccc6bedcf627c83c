# Survivors that crashed before writing a lost region's last updates forgot a yes (K5, K27)

**Found by** the project itself, as what the [`remote-N` files](crashed_survivors_forget_lost_region.md) left open.

**Symptom.** Region eu answered yes from a batch or a state delta of us. Then us was destroyed, and all of eu crashed before it had written those updates.
The yes was gone. If us was only cut off, eu [refused rounds](region_restart_in_cut_refuses_rounds.md).

**Cause.** A replica applied the updates of another region, answered from them and announced a watermark past them, before any disk of its region had them.

## Fix

Whatever a replica applies of another region is durable in its own. No message changes.

- Every replica syncs remote entries to its own `remote-N` files before it applies them. Spanning streams, and entries in the local log, do not wait.
- It may also apply what a member of its region has applied, which gossip reports. So one slow or full disk stops nothing.
- A state delta from another region goes to a file `remote-delta-N`, and is installed once that is complete and synced. A start installs it again as soon as the
  replayed entries reach its base. Entries that were written ahead, and exceed the delta's position, wait for it, since it would otherwise not dominate.
- A replica that cannot save a delta abandons it, and so does one that waits 1 s for its disk after a peer has finished. It then copies from that peer.
- A skipped write, a delta from a peer and a merge leave a gap, at which a replay stops. The replica's own syncs of those regions count again after its next checkpoint.
- When a checkpoint begins, the unapplied entries are written again, since that checkpoint lacks them and replaces their file.
- A replay stops near the memory limit, and the next checkpoint deleted the rest. The running replica now queues those entries, and keeps their files until then.
- A sync counts only once the log has the catalog version of its record.

The model `remote_entries` has no violation in 1.4 million states, with two replicas and two entries. Its eight mutants fail.

## Rejected

- Two designated writers need a new message, a hop, and a successor for a failed writer.
- Holding back replies instead of entries delays every read under load, and leaves the watermarks unsafe.
- Refusing answers until a checkpoint has a delta stops a region's reads after each long cut.
- Installing the synced part of a delta early makes a start install that part too. Its tokens would then block every session until the other region returns.

## Cost

This is the time from the acknowledgement of a win in us to a waiting yes in eu, measured with the part for batches alone. Two regions of three ran on one
overloaded machine, without network delay, at about 80 updates/s. Each version had two runs of 8 s.

| | Median | 90th percentile |
|---|---|---|
| Before | 0.6 and 0.6 ms | 1.4 and 1.4 ms |
| After | 1.3 and 1.6 ms | 2.4 and 3.7 ms |

A script with three regions of six used 635 s of CPU instead of 442 s (one run each). Seals and throughput were not measured. Every replica writes all remote traffic, where two of each region did. A replica without a working disk
trails by a gossip interval of 100 ms or more. A region without one sees no new ordinary update of the others.

The installation of a remote delta no longer overlaps its download, even at an empty replica. It needs its compressed size on disk, and twice that beyond `inbox_bytes`.

## What remains

- **Fixed later:** [the memory limit](start_drops_delta_at_memory_limit.md), and [deltas between spanning members](spanning_member_forgets_state_delta.md).
- **One copy.** An applied entry can briefly be on one disk only. A peer of release 0.4.0 also gossips entries that it has not synced.

## Tests

`recovery/survivors_with_slow_disks_forget_lost_region`, `recovery/survivors_forget_state_delta_of_lost_region` and
`availability/region_without_remote_entries_refuses_rounds` fail without the fix. The simulator has `scripted::remote_log`. These tests had to change:

- The first required a yes while syncs were blocked, which was the bug. It now requires that every yes stays.
- The third deleted the files of every replica, where the refusal is [necessary](region_restart_in_cut_refuses_rounds.md). It now cuts the power right after the seal.
- `recovery/power_loss_contradicts_no_answer` needs a forgotten yes, so its disks now skip their syncs instead of blocking them.
- The simulator's test of faults during the early installation of a remote delta now injects them during its download. Unit tests now detect its two mutations.
- The setup of the merge of three survivors let a pair relay the batches in a survivor's inbox. Each survivor now reaches its two pairs in succession.

`every_site_increments_while_two_do_not_reach_each_other` took 2.08 s instead of at most 2 s. A spanning member left the fetch of a writer's registration to its site for 1 s,
although the site did not reach that region. It now fetches at once, and the longest increment takes 0.96 s.
