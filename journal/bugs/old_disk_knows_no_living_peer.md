# A replica with an old disk never rejoined once the peers that it knew were gone

- **Found** by an independent tester (a model).
- **Symptom:** after a rollback to before the replacement of both peers, it kept catching up, without an alarm.
- **Cause:** only [a replica without entries](empty_replica_knows_no_living_peer.md) asked an unknown dialer for the catalog.
- **Fix:** so does a replica that has not caught up since its start, and reaches no peer after its first probes.
- **Cost:** in that state, it trusts the catalog of a replica of its cluster whose name it does not know, as an empty one does.
- **Test:** the script of this name.
