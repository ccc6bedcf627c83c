# Survivors that crash before writing a lost region's last updates forget a yes (K5, K27; attempted)

**Found by** the project itself, as what the [`remote-N` files](crashed_survivors_forget_lost_region.md) left open.

**Symptom.** Region eu answers yes from a batch of us. Then us is destroyed, and all of eu crashes before it has written that batch. The yes is gone.
If us is only cut off, eu [refuses rounds](region_restart_in_cut_refuses_rounds.md).

**Cause.** A replica applies a remote batch, answers from it and announces a watermark past it, before any disk of its region has it.

This entry describes an attempt, which closed the window for batches and not for state deltas. It is not merged: its code is `experiments/durable-remote-entries.patch`.

## Design

An entry of another region is applied only once it is durable in this region. No message or file format changes.

- Every replica syncs remote entries to its own `remote-N` files before it applies them.
- It may also apply what a member of its region has applied, which gossip reports. So one slow or full disk stops nothing.
- After a failed or skipped write, its own syncs count only once a later checkpoint is complete, since a replay stops at a gap.
- When a checkpoint begins, the unapplied entries are written again, since that checkpoint lacks them and replaces their file.
- A sync counts only once the log has the record's catalog version. Spanning streams, and entries in the local log, do not wait.

Two designs were considered and not built. Waiting for two designated writers needs a new message, a hop, and a successor for a failed writer.
Holding back replies instead of entries delays every read under load, and leaves the watermarks unsafe.

## Results

- The model had no violation in 755,693 states, with two replicas and two entries. Its four mutants failed. Three entries did not finish in 100 s.
- `recovery/survivors_with_slow_disks_forget_lost_region` required a yes while syncs were blocked. A version that only requires every yes to stay failed before the change, and held after it.
- A simulated region accepted rounds after a power loss right after a remote seal, and refused them if the files were not synced.
  `availability/region_without_remote_entries_refuses_rounds` still failed. It deletes the files of every replica, and there the refusal is necessary.
- 549 ordinary and 65 spanning schedules passed, and 382 of the simulator's 385 library tests. These three passed before the change, and failed after it:
  - `every_site_increments_while_two_do_not_reach_each_other` took 2.08 s for an increment, with a limit of 2 s. The cause was not found.
  - `three_survivors_merge_states_that_each_have_a_part_of_both_others` and `adopter_of_the_first_merge_gets_the_greater_column_from_the_third_survivor` failed
    in their common setup, where a survivor had the keys of all three pairs too early. That may be only timing, which was not confirmed.

## Cost

This is the time from the acknowledgement of a win in us to a waiting yes in eu. Two regions of three ran on one overloaded machine, without network delay, at about 80 updates/s.
Each version had two runs of 8 s.

| | Median | 90th percentile |
|---|---|---|
| Before | 0.6 and 0.6 ms | 1.4 and 1.4 ms |
| After | 1.3 and 1.6 ms | 2.4 and 3.7 ms |

Seals, throughput and large clusters were not measured. Every replica writes all remote traffic, where two of each region did. A replica without a working disk trails by a gossip interval of
100 ms or more. A region without one sees no new ordinary update of the others. `replay_counts_blocked_entries_toward_the_memory_limit` took 123 s instead of at most 31 s.

## What remained

- **State deltas.** Their keys are visible before a checkpoint has them, and later entries cannot be replayed until then. With the change, real processes still forgot a yes from a delta.
  Refusing answers until the checkpoint would stop a region's reads after each long cut. A better way is to sync the delta to a file before installing it, and to install that again at a start.
- **The memory limit.** A replay still stops near it, and the next checkpoint deletes the rest.
- **One copy.** An applied entry can briefly be on one disk only. A peer of an earlier release also gossips entries that it has not synced.
