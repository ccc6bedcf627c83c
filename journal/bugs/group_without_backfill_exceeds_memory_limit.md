# A group without backfill took the replicas beyond their memory limit

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 16 MiB, the stores of all members but the first reached 21 to 55 MiB.

**Cause.** The first member acknowledged old events as fast as it loaded them. Each acknowledgement makes every other member load the key
too, and nothing slowed them for a member that was behind.

**Fix.** `BulkPacer` lets these acknowledgements, and the updates of a move, run ahead of the slowest member by about 3% of the memory
limit. A member confirms them once it has applied them and its eviction is not behind. The request is that of a barrier with a group index
that no schema has, so no message changes, and a member of release 0.4.0 confirms without the second condition. An unreachable member is
skipped, and a silent one delays each window by 10 s.

**Cost.** Both operations take a round trip to every member for each window.

**Tests.** `cold/group_without_backfill_exceeds_memory_limit`.

**What remains.** The stores still peak at up to 18 MiB, and up to 1.3% of the wins are refused. In a traced run, that peak was at the
start. The keys that are already in memory fire their events then, and their tables cannot be compacted during that backfill. Afterwards
the stores stayed near 12 MiB. Pausing the sweep from 88% of the limit on did not lower the peak, so that change was dropped.
