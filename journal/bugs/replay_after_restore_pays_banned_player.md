# A replay after a restore paid a banned player

**Found by** an independent tester (a model).

**Symptom.** The win was replayed 1 s before the ban, and `accept-loss` followed. The prize, which had been withheld, was paid.

**Cause.** The sink proposed `pay` while the state was known to be incomplete, and that proposal became final.

**Fix.** The [barrier before each read of a ban](isolated_replica_hides_ban.md) is not final until the loss is accepted.

**Tests.** `connectors/replay_after_restore_pays_banned_player`.
