# A group without backfill got old events of cold tallies

**Found by** an independent tester (a model).

**Symptom.** The sequence of [old_event_reaches_group_without_backfill](old_event_reaches_group_without_backfill.md), with tallies
whose event IDs were on disk, delivered all 20 old events.

**Cause.** The first fix copied only the part of a key that was in memory, so the copy had the 100th win without the other 99.

**Fix.** The copy of a cold key also receives its record, whose load the activation waits for. A key that is marked during a
pending load gets a copy too.

**Cost.** One read for each such key.

**Tests.** `cold/old_cold_event_reaches_new_group`.
