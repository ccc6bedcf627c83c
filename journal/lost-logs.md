# Two lost logs

## Problem

Stop one of three replicas, seal a round as `a,b`, empty the other two data directories, and start all three. The round
sealed again as `x,y`, with no alarm. An empty disk voted on a `Close` like any restarted holder, and three votes are a
quorum. Two lost disks are outside the fault model, but here the replicas had the evidence and ignored it.

## Detection

| Option | Outcome |
|---|---|
| A holder without records of a stream has lost them | Wrong: the second mirror normally has none, so two restarts would trigger it. |
| List every incarnation in the data directory | Needs a write at each start, which a full disk refuses, and the list grows. |
| Keep an ID in the log itself | Its record would keep one segment from deletion for as long as the process runs. |
| **A log ID in a small file, as the high 24 bits of every incarnation** | Chosen. Descriptors already store incarnations, so no stored type changes. |

A new ID repeats the old one with probability 2^-24, which misses one detection. Two processes of one log share an
incarnation with probability 2^-40.

Counting holders with a changed ID was the first rule. It is too strict: a cut-off pair that replaces its two disks in
turn, with a repair in between, loses nothing, and cannot close its old streams until the heal. So the rule is about pairs:
two holders have lost their logs, and neither has opened a stream with the other's old log as a mirror since. The acceptor
judges that, because a proposer from the other side of a partition does not know those streams yet.

## What waits

| Option | Outcome |
|---|---|
| Leave the stream open until `accept-loss` | Needs no new state. But then no stream of the region is counted, and the operator could not replay a single sealable update. |
| A catalog change that holds finality | It needs finality itself, so it would come too late. |
| **Close the stream with a mark, and let it limit finality as if it were open** | Chosen. The limit is a function of the frontier, and no lower than any finality shown before. |

The mark is a third variant of what was an `Option` in the encoding, so old files decode unchanged. The acceptance is one
update to a catalog key for each stream.

Two things were missing from the first design:

- Another region may have applied more of the stream than the surviving holder has. So every member votes.
- The survivor may have logged a `Close`, and not the batches before it. No replica could apply that `Close`, and seals
  would have stalled for good. A marked `Close` now supersedes it, if no member's disk has those batches.

## Sessions

A `Close` takes the sequence number of the first lost batch, so a token that covered only that batch looked satisfied.
Giving the `Close` a higher number fails, because joining two tokens takes the maximum and would hide the lost position.
Omitting it from tokens fails, because a final answer could then move backward. A marked `Close` therefore appears in
tokens under an alias of its stream's ID, and every position beyond its length is refused.

## Later changes

The first version missed [rollbacks](bugs/two_old_disks_seal_round_again.md), [early second losses](bugs/second_disk_lost_before_copy.md) and
[unknown streams](bugs/two_lost_disks_raise_no_alarm.md), and [reopened no key](bugs/closed_key_refuses_replay.md).

## A side finding

`lost_failure_group_supplies_no_replacement_mirror` failed after this change shifted its schedule: 4 of 40 seeds closed 21
streams, against a limit of 20. Both mirrors of a dead origin had proposed at the same moment, and each had replaced its
own stream to have a successor. A proposer now does that only once it has its promises.
