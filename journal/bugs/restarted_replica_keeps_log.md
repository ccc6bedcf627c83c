# A restarted replica kept a log that its peers had truncated (K22)

**Found by** the project's own tests, once, with a log of 27 MB.

**Attempts.** 27 MB were written, a holder was restarted, and `log_bytes` was read for 18 s. That was done with a checkpoint interval of 3 s: after
a kill and after a graceful restart, in regions of three and seven, and with a `retained_stream_count` of 1. The restarted replica
truncated its log within 12 s each time.

With the default interval, a killed replica kept 40 MB for about 130 s after its start, while one peer had truncated. It then truncated too.

**Cause.** Each holder takes the three steps of truncation by itself, and a restart begins them again. Its third step waits until a majority
has checkpointed what the restarted replica has, and a checkpoint is due after 60 to 120 s. That is a delay, and not a leak: a log that
fills a quarter of its limit asks for those checkpoints at once. Nothing was changed.

A restart while another member is down is a different case: `availability/restart_with_replica_down_fills_log`.
