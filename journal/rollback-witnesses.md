# Witnesses of a rollback

## Problem

A [process tag](bugs/two_old_disks_seal_round_again.md) reveals a disk copy from before the last start. A snapshot of a running machine has
that tag, and is the usual kind of copy. After two such snapshots were restored, a final round
[sealed again](bugs/witnessed_snapshots_seal_round_again.md) without an alarm, even while another region had later batches.

## Options

| Option | Outcome |
|---|---|
| Every member votes once two holders have restarted | A power loss during a partition would stall the seals of a home region. |
| A restarted holder votes only once it has caught up | Needs no message, and keeps the witnessed batches. But the catch-up erases the evidence, so later updates are lost silently, as in 0.3.0. Seals would also wait for a state delta. |
| The proposer compares the witnessed length with the logs of the holders | Misses two rollbacks if the third holder was the first mirror of both streams: each stream then looks like one old disk. A restart after the catch-up hides the rest. |
| **Each holder judges its own disk, and stores the result** | Chosen. One stream proves the rollback for every stream that names that process. `peer_logs` already had a list of rolled-back processes, and the lossy `Close`, the alarm and `accept-loss` need no new rule. |

## Evidence

| A report shows | Who counts as rolled back | Why |
|---|---|---|
| A committed batch that the origin's disk lacked at its start | The origin | It syncs every batch before the commit. |
| A committed batch of an open stream that no holder has | Each restarted holder | Two logs had it. A mirror that is a learner has no stream of its own. |
| A watermark beyond the origin's last batch, and afterwards no holder with an accepted `Close` | The origin | Watermarks are monotone, and bounded by every counted stream. |
| A decided `Close`, and no member with its batches | None. [The `Close` is superseded](bugs/crash_after_outage_hides_rollback.md). | The forced ballot proves the loss itself. |

## Wrong guesses

- **Every batch that the origin lacks proves a rollback.** A `Close` also commits the batches that a mirror had synced first, so a power
  loss would have counted. Once a value is accepted, only an excess beyond the window of four batches does.
- **Withholding the promise is enough.** The model found a second `Close` in 15 steps: two old disks accept the value of an earlier ballot,
  whose proposer has survived. They now withhold both votes.
- **The third holder has the batches that it answered from.** As the second mirror, it has them only in memory. The script with that witness
  failed until its own logged watermarks counted.
- **The present log is as good as that at the start.** The audit refilled it before the reports of another region arrived, in one of four seeds.
- **A request that comes too early can be dropped.** A forced ballot repeats it only after 1 s, and a removal test stalled. It is now kept.
- **The verdict can wait for every report**, since a later one may show the `Close` that explains a batch. With a member down, the fetched
  batches reached the disk within those 1.5 s, and a tester's crash at 1.2 s erased the evidence (`recovery/early_crash_hides_witnessed_rollback`).
  Only an excess of up to four batches now waits, and only for one mirror.
- **A vote needs only the reports of its own stream.** A watermark made a replica collect those of another again, and it voted meanwhile as if
  its log were intact. A tester saw a `Close` without a loss in 5 of 16 clusters (`recovery/vote_precedes_rollback_verdict`). Every vote now waits.
- **A forgotten stream stays forgotten.** A state delta brought one back, whose length at the start then seemed to be 0. One in about 3,000
  schedules raised a false alarm (seed 41000672).

## Cost

Two messages for each restart and reachable peer, and two more for each stream that the process learns of later. The first process of a log
sends none. The `Close` of a stream with two restarted holders takes one more round trip to the farthest region. If a member is
unreachable, it waits until 1.5 s after the start, as the catch-up already did. Streams with two running holders wait for nothing.

The alarm also follows if the witnesses had every update, which no replica can know.

## What has no fix

Let the disks of A and B be copied at time t. Let R be the members that they reach after their next start. Assume that the state of each
member of R is then one that it could have had without any message that A or B sent after t. It was down or cut off, or has crashed
before it stored anything that depends on those messages.

In run 1, A and B lose power at t. In run 2, they seal a round as a, b after t, and are then rolled back. At the next start, A, B and R have
the same states in both runs, and no other member answers. They therefore act alike. Run 1 loses no disk, so the region must resume without
an operator, and must seal a keyspace whose home it is while other regions are cut off. It accepts x, y and seals them, and so it does in run 2.

The same holds if B returns with an empty or an older disk instead. Run 1 then loses that one disk, which the region must survive too.

Waiting for the unreachable members would make every power loss during an outage wait too. The length of the wait is a choice, and no finite
one closes the gap. A member that returns later is still asked, and raises `disks_rolled_back` if it has a batch beyond the `Close`.
A session token from after t can name a lost batch, but a client's token is no proof, so it raises no alarm.

`recovery/two_snapshots_seal_round_again` is run 2, and is expected to fail.
