# A replica that caught up during a backfill kept every cold key in memory

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 24 MiB, a replica with a new disk stayed at 71 MiB and refused new keys, while its peers had 3 MiB.

**Cause.** Its peers load the events of a new group only as fast as it acknowledges them. A replica that receives those keys fires all their events at
once, and a key with a pending event kept its entry.

**Fix.** While a replica catches up, and until its store is below 88% of the limit again, eviction may reopen the sweep of a group with thousands of
pending events, if nothing else can be freed. Those keys then leave memory, and the sweep brings them back at the pace of the group. Keys that are not
final yet count as pending, since none is before the end of a repair.

**Cost.** At that replica, the group is then served like a new one: its backlog is a lower bound, its cursors restart, and it gets `LAGGING` instead
of an empty page until the sweep ends.

**Tests.** `cold/copy_loads_unswept_events` and `pending_events_of_a_repair_move_to_disk_if_nothing_else_can_and_are_all_delivered`.

## A slow repair

The setup of the script failed on a loaded machine. Its longest wait is the repair, which has 20 s and runs at the rate of eviction. The
failure itself did not recur, but the repair took 11 s, for three reasons:

- A batch freed 1/32 of the threshold, about 1,000 keys here, and waited for three syncs. Far above the threshold, it now frees an eighth of the excess.
- Urgent eviction wrote its files on the threads with a low priority. It now uses those of repairs.
- Eviction paused before its first full scan, and the installation ran on meanwhile. A repair now skips that pause.

The repair then took 5 s.
