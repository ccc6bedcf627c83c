# A silent shard blocks half of the `call` commands of ioredis (limit)

**Found by** an independent tester (a model).

**Symptom.** While shard 1 is frozen, about half of the updates of shard 0 get no reply.

**Cause.** `call` sends each command to a random master. ioredis has no timeout by default, and reads the slots again only after a redirect or a
failed command, neither of which occurs.

**Fix.** None.

**Failed attempt.** `CLUSTER SLOTS` now lists the answering replica for a shard without a reachable one. That reaches only a client that reads the
slots again, and 55 of 100 updates still got no reply. A healthy replica could force that only by failing commands, which would reorder
those of other clients. `sendKeyedCommand` in the manual sends no command to another shard.

**Why no server can fix it.** ioredis 6.2.0 takes key positions from a table that is compiled into it, and never sends `COMMAND`. A command that is not in
that table goes to `getSampleInstance("master")`, whatever its arguments. With default options, the list of masters changes only through an error reply, a redirect
or a closed connection, and no command has a timeout. So:

- The first command after the freeze goes to a frozen master with the same probability as before, and only that process could end its wait.
- A healthy master cannot announce the failure, because the client accepts no unrequested reply. If it closes its connection, the client removes that
  healthy master from the list, and not the frozen one.
- Listing one master for all shards, which forwards the commands, would block every command when that one freezes.

The same client behaves alike with two masters of Redis 8.8.0. While one was frozen, 46 of 100 `call("TALLY", key)` for a key of the other got no reply in 20 s,
and all 100 `call("SET", key)` got theirs.

**Tests.** `shards/frozen_shard_blocks_ioredis_for_other_shard`, which is listed as a limit.
