# `accept-loss` at one shard gave up the updates of all others

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** The command ran on every shard, although the alarm and the runbook speak of one.

**Fix.** It covers the shard of `--address`, and those that await the end of a restore. If the status of another shard shows lost logs, it accepts nothing without `--shard` or
`--all-shards`. A shard that has not noticed its loss yet gets no request, so it raises its alarm later.

**Limit.** Within one shard, the request still names no loss, so it also accepts one that arose after the operator read the alarm.

**Test.** `shards/accept_loss_covers_other_shards`.
