# Restoring the second copy

## Problem

A commit puts a batch on two disks, and nothing kept it there. Scripted faults lost acknowledged updates in four ways:

1. A removed replica took one copy with it, until the next checkpoints.
2. In a split region, a wiped holder caught up in memory and checkpointed. After both holders of the minority had done so,
   its batches were in no log. Neither side's state dominates, so the split never healed.
3. A wiped replica checkpointed once, before a late peer brought more updates. It then counted as repaired.
4. An origin acknowledged a resent update that its state contained, although the only disks with it were destroyed.

## Options

None of the rejected ones was built.

| Option | Outcome |
|---|---|
| Checkpoint after every catch-up | Rejected. It leaves the second fault, because checkpoints do not merge. |
| Every holder logs every batch | Rejected. Half as many log writes more at all times, and a removed holder still needs a replacement. |
| Gossip a durable position for each stream | Rejected. Mirrors take turns, so a log has ranges, not a prefix. It also costs bytes while nothing is wrong. |
| Copy whenever a holder is unreachable | Rejected. Each pause or partition would copy logs and raise an alarm. |
| Audit after a restart or a removal, and copy what is missing | Chosen. While the holders of a stream keep their incarnations, the commit rule is the proof, and no message is sent. |

An audit counts only fresh reports. If a holder is down during another replica's restart, its batches are therefore
copied, with a short alarm, although its disk may be intact. That errs on the safe side.

For the fourth fault, holding the acknowledgement until two checkpoints have the update would time out with millions of
keys. The origin instead logs such updates again, while any region's entries are unverified. A duplicate increment is the
exception, since a second record would count twice. It relies on the audit of its own region.

The batches of a lost region were in the survivors' memory for up to two checkpoint intervals, 12 minutes with 30 million
keys. Two replicas of each region now checkpoint, 10 s and 20 s after it became unreachable. A checkpoint at the failure
timeout was rejected: it would compete with the repair after every short partition.

## What the model check found

The first predicate passed five scripted tests and 3,000 schedules. It let a batch keep a single log once a majority had
checkpointed it. The storage model broke it four times, the last two only within its larger bounds:

| Counterexample | Fix |
|---|---|
| Ten steps with three replicas. Two replicas have applied different streams, and each passes its audit through a majority with the third. The third is wiped, and no checkpoint dominates. | The majority must also cover what every reporter has checkpointed, as in step 2 of truncation. |
| Eleven steps with four. A wiped replica is part of the majority before it has caught up with the one that its old disk was in. | Only replicas that may report checkpoints for truncation count. |
| Eleven steps with four. After one loss, a truncated batch has two checkpoints but no majority. After the next, the wiped replica catches up with peers that lack it, and that majority truncates another batch. | The audit also restores the majority, as far as replicas are reachable. |
| Thirteen steps and three losses. The first counterexample again, for that restored majority. | The same fix |

The guess that the first case would need four disk losses was wrong: two suffice.

## Left open

- In a partition, an audit passes with two copies and no majority, or its alarm would last for the whole partition. Losing
  further disks before `check-restart` passes, which needs the heal, loses no update at once, but can still end as in the
  third counterexample.
- Until the probes to a lost region are late, which takes up to about a second, others still drop the updates that they
  have from it. Caching that judgement for one timer interval made a test on real processes lose 4 of 10 resent updates.
- A repeated update can be the first one after its original is lost with a whole region. If its key was closed and not yet
  final, a replica that lags across the forced close could see the key final without it. Deferring such repetitions was
  rejected: in every partition, the retry of an update that closed a key would time out.
- The cost of audits and of repeated updates at peak load is not measured.
