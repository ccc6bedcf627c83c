# `cold_disk` came only once eviction had begun

**Found by** an independent tester (a model).

**Symptom.** A replica whose disk had a quarter of `eviction_threshold_bytes` free raised no alarm.

**Cause.** Only the verification of cold files measured the free space, and it ran only after the first flush.

**Fix.** A replica with a memory limit measures it from its start if `eviction_threshold_bytes` is set, and otherwise once its store has half of the
threshold.

**Rejected.** Measuring from the start with the default threshold too. That is 35% of the machine's memory, so an empty cluster on a machine with much
memory and a small disk would always have an alarm.

**Tests.** `cold/no_disk_alarm_before_eviction`.
