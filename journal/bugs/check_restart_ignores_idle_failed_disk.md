# `check-restart` passes beside a peer whose disk has failed while idle (open)

**Found by** an independent tester (a model).

**Symptom.** Every sync of eu-3 had failed, or blocked, for 10 s in an idle region. `check-restart` passed at eu-1, and after its stop
the region acknowledged no update.

**Cause.** The check trusts each peer's status. An idle replica writes nothing, so that status describes its last sync.

**Fix.** None. An audit would not help, because `report_disk` replies without a sync if no write is pending. A periodic sync breaks the
promise that an idle cluster writes nothing. One attempt was neither finished nor run: the command sends an admin request with a random ID,
and each other holder of the replica's streams confirms that ID after it has synced a new record. That needs two peer messages.

**Test.** `membership/check_restart_ignores_idle_failed_disk`, which is expected to fail.
