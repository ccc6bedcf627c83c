# The only mirror stops mirroring if its disk is slow

**Found by** an independent tester (a model).

**Symptom.** With one of three replicas down and syncs of 400 ms at another, about half of 20 small updates a second get `no_mirror`,
`not_admitted` or `UNKNOWN`, for as long as that lasts. With 300 ms it is a quarter, and with 700 ms 95%. With 200 ms, or if the origin's disk is as slow as
the mirror's, all are acknowledged.

**Cause.** `Replicator::update_disk_speed` clears `can_mirror` for a slow disk, even if no other replica can mirror. The slow commits then get the
healthy origin's stream closed, once as `Lagging` in the debug log, and `Origin::maintain_stream` opens no stream without a working mirror. The origin stops
counting as working, so the slow replica has no origin to compare its syncs with, and clears `has_slow_disk`. A stream opens, and the cycle repeats every 5 to 10 s.

**Fix.** A slow disk clears `can_mirror` only while peers without one can mirror in two failure groups. Otherwise the replica keeps mirroring, and is still no origin. It then adds four of its
own syncs to the lag timeout, each of at most a failure timeout, since a successor would wait for the same disk. It waits as much longer before it proposes a `Close`.

**Failed attempt.** Without that wait, its ballots displaced the origin's during the change of roles, and up to 11% of the updates failed.

**Cost.** Such a mirror proposes a `Close` up to four failure timeouts later, and eight for a lagging stream. The one change of roles can still refuse a few updates.

**Test.** `limits/only_mirror_with_slow_disk_stops_mirroring`.
