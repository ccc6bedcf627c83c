# Forwarders without CPU, and their substitutes

## Problem

In a traced run of `6c130f90` on 200 machines, the prize p99 was 788 ms, and a fifth of the machines stopped being routable at some time. The trace, the sockets' counters and the code showed four causes within a region.

| Observation | Cause |
|---|---|
| Machines sent 0.1 to 109 MB/s, with a mean of 24. One sent its six leaves every frame of the cluster. | Each tree replaced a slow forwarder by the healthiest member of the column. In a busy column, all ten trees chose the same one. |
| The worst reader forwarded 20 to 30 MB/s for 20 s while it was not routable. | It had the same rating as any member that had had a backlog within 10 s. |
| Leaves waited for earlier batches for 400 to 800 ms. | Probably a forwarder that paused after its first write. That went to the other forwarder, which then dropped its own copy. |
| After a demotion, every other region waited 0.7 to 1.2 s for one stream, and so did every seal. That was 42% of the slowest prizes. | The successor's batches retire the old stream, so they wait for all of it. Batches that commit after their origin has left the stream were never published, unless a voter's promise happened to have them. |

The trace labels the last one "remote log, waits for its write", since a blocked entry is not written either. Its cause comes from reading. Three simulated scripts did not reproduce it, because it needs the mirror without the batches to vote first. A unit test has that order.

## Decisions

| Rule | Effect |
|---|---|
| A tree takes the better of its first two candidates that have not failed, and their order differs between trees. | The only healthy member of a column is in at most one tree of each source. |
| A member that is not routable counts as failed. | It forwards nothing while its column has another. |
| A member whose stalls raise its delay to 1.5 times the median origin's rates itself slow, until it is below 1.25 times. | It leaves its roles as a hub, a relay or a forwarder. The comparison with the median keeps a heal from moving all roles. |
| At twice the median it is impaired, with the reason `stalling`. | Load balancers move its clients. |
| A forwarder writes to the other forwarder last. | A frame that stops the second copy has been written to the whole column. |
| An origin broadcasts its last batches with its stream's `Close`, as the mirrors of a failed one do. | No region fetches them from another. |

The rules about stalls and the order of writes apply only to regions of over 12 replicas. With the new order in regions of three, a simulated seal after a heal took 1,020 ms, against a test's limit of 1,000.
I did not find out whether that is chance, and kept their order. Tokio first runs the task that was woken last, so the writers are woken in a rotated order.

## Measurements

In the simulator, a hub that pauses for 45 of every 66 ms sends no frames after 4 s, and is not routable after 8 s.

None of these rules has a measured gain in latency. Two regions of 13 processes saturated eight cores at any rate, with a prize p99 of 114 to 160 ms for every build, so one machine resolves nothing.
The thresholds are those of [stalling origins](stalling-origins.md), and have not been calibrated on 200 machines.

One run on 70 machines had these rules and the other changes of this release: a prize p99 of 116 ms, a seal p99 of 482 ms, and 7.9 bytes an update.
**The rules about stalls did not remove its worst machines.** One with 45% steal time was still a hub, and had 33% of the slowest prizes as a reader. One with 41% stayed an origin, and had 18%.
Several hosts of that region stole over 20%, which probably raised the median. Next, record each member's `round_trip_us` and health in such a run, and try the lower quartile of all members as the reference.

## Not built

[Three counted streams a region](stalling-origins.md#not-built-three-counted-streams-a-region) need more than a model of the rules listed there. A `Close` names its proposer's stream as the successor,
so nothing can move the count to a chosen machine, or take it from a running stream. Without that, the earlier runs gained only at the median.
