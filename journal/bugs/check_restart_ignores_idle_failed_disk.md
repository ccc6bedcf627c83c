# `check-restart` passes beside a peer whose disk has failed while idle

**Found by** an independent tester (a model).

**Symptom.** Every sync of eu-3 had failed, or blocked, for 10 s in an idle region. `check-restart` passed at eu-1, and after its stop
the region acknowledged no update.

**Cause.** The check trusts each peer's status. An idle replica writes nothing, so that status describes its last sync.

**Fix.** Once the status has no blocker, the command sends `CheckPeerSyncs`. The replica asks each other holder of its streams to write a record, and replies
once all have synced it. An audit would not have helped, because `report_disk` replies without a sync if no write is pending. A periodic sync would break the
promise that an idle cluster writes nothing.

**Cost.** One sync at each such peer for each check, and two peer messages of wire version 7. Before the activation the check is as it was.
`latchdb_safe_to_restart` causes no sync, so it still describes the last one.

**Test.** `membership/check_restart_ignores_idle_failed_disk`.
