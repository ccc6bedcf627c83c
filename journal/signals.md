# Signals for load balancers and operators

## Problem

`/ready` reported an instantaneous "accepts every update". It failed during each failover, passed with a blocked disk or a full store, and
would have failed at a whole region at once. Lag was a difference of timestamps, so one write after a quiet minute showed a minute of lag.
Nothing showed a dead consumer, a dead replica of another region, or a clone.

## Readiness

| Option | Result |
|---|---|
| Debounce `is_ready` | Rejected. `check-restart` and the test tools need the instantaneous value, and a shared condition would still empty a region. |
| A list of conditions that count as shared | Rejected. Memory, disks and lag can each be local or shared. |
| Compare with the peers | Chosen. A probe reply carries the service level that its sender offers, in one byte. |

Three details keep a region in. A replica that is out offers nothing, so one that is recovering replaces nobody. Only a status that is newer than
the replica's own impairment counts, because a region of 40 probes some peers every 2.5 s, which exceeds the delay before leaving. And a minority asks other regions,
through one more field, whether they reach a majority of its region. With a single region nothing distinguishes isolation from the death of all peers, and it leaves.

A first version let the delay before leaving expire at an unimpaired replica too. The test with two regions of seven caught it. A second
required 2 s without a break, and kept a replica whose lag came and went. Impaired time now accumulates, and decays at a quarter of that rate.

## Ages

A timestamp in each event would cost 8 bytes and a write on the apply path. `GrowthHistory` instead samples a rising number from a timer: the last event
sequence of a trigger, or the timestamp of the newest update. An age is the time since that number passed a value. Merging samples by age keeps under 400
of a million, with an error of a sixteenth. The ages restart with the process, so the alert takes the median of a region.

## Other regions

Probing every member would add packets. A probe reply to another region lists the members that its sender does not reach, which is one byte when there are none.
Only the status reads it: repair and removal still rely on the replica's own probes.

## Clones

A clone dials its peers, but their replies go to the original. Peers therefore see probes from one incarnation and replies from another. A restart
looks the same for one round trip, so the alarm needs a reply to a probe that left three failure timeouts after the first mismatch.
