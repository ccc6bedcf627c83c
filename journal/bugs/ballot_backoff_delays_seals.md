# Survivors backed off for a dead proposer

**Found by** an independent tester (a model).

**Symptom.** After 15 to 30 s of slow syncs, the crash of one replica stopped seals for up to 19 s. Release 0.2.0 took 1 s.

**Cause.** The [backoff of ballots](slow_disk_close_livelock.md) grew during the episode, and nothing ended it when the competitor
failed.

**Fix.** A holder backs off only while the process that proposed the higher ballot runs. Retransmissions slow down by a factor of
at most 4.

**Cost.** None.

**Tests.** `availability/ballot_backoff_delays_seals` and `backoff_ends_with_the_failure_of_the_competing_proposer`.
