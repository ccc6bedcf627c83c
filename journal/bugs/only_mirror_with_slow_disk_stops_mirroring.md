# The only mirror stops mirroring if its disk is slow

**Found by** an independent tester (a model). It is open.

**Symptom.** With one of three replicas down and syncs of 400 ms at another, about half of 20 small updates a second get `no_mirror`,
`not_admitted` or `UNKNOWN`, for as long as that lasts. With 300 ms it is a quarter, and with 700 ms 95%. With 200 ms, or if the origin's disk is as slow as
the mirror's, all are acknowledged.

**Cause.** `Replicator::update_disk_speed` clears `can_mirror` for a slow disk, even if no other replica can mirror. The slow commits then get the
healthy origin's stream closed, once as `Lagging` in the debug log, and `Origin::maintain_stream` opens no stream without a working mirror. The origin stops
counting as working, so the slow replica has no origin to compare its syncs with, and clears `has_slow_disk`. A stream opens, and the cycle repeats every 5 to 10 s.

**Test.** `limits/only_mirror_with_slow_disk_stops_mirroring`.
