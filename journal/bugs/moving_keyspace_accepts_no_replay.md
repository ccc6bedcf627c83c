# A keyspace whose move has just begun accepts no replay (open)

**Found by** an independent tester (a model).

**Symptom.** A region is lost within one trip of the start of a move. During `logs_lost`, the source and the destination refuse the replay of its updates, and
`cancel-move` cannot become final. After `accept-loss` the move ends, and only keys that are still open accept the replay.

**Cause.** The source of a move refuses every update, whatever the loss.

**Fix.** None has been built. The source could accept replays as a [keyspace that is being sealed](sealing_keyspace_accepts_no_replay.md) does, and the copy
would start again after the acceptance. But cold keys, race claims and the copy's cursor all assume that the source no longer changes.

**Tests.** `double/moving_keyspace_accepts_no_replay`, which is expected to fail.
