# A group without backfill gets an old event after two lost disks (open)

- **Found by** the simulator, as seed 4502 at `101762b` and `663be8a` (`old_events_are_excluded`).
- **Symptom:** a group is added without backfill. Two of four disks are wiped 1.7 s after its activation, the other two replicas restart, and the loss is accepted. The group then gets
  the event of a round that was decided before it was added.
- **Cause:** not diagnosed. The activation may have survived, and the acknowledgements of the old events not.
- **Fix:** none has been tried, and it has no script.
