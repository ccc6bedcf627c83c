# A keyspace whose move had just begun accepted no replay

**Found by** an independent tester (a model).

**Symptom.** A region was lost within one trip of the start of a move. During `logs_lost`, the source and the destination refused the replay of its updates, and
`cancel-move` could not become final. After `accept-loss` the move ended, and only keys that were still open accepted the replay.

**Cause.** The source of a move refused every update, whatever the loss.

**Fix.** The source accepts replays as a [keyspace that is being sealed](sealing_keyspace_accepts_no_replay.md) does: while the next catalog version can be neither
`FinishMove` nor the `Void` before it. The move pauses while a loss is suspected or unaccepted, and copies every key again after the acceptance.

**Failed attempts.**

- Accepting replays while `Void` is proposed needs a second barrier before `FinishMove`. A move then waited for a replica that was cut off during the copy, which `backup/backup_during_move` showed.
- Without the pause for a suspected loss, the copy could end between `declare-destroyed` and the lossy `Close`, and its `Void` blocked the replay.

**Cost.** It needs wire version 5. After a loss, a move takes a second copy, and up to two more catalog versions.

**Limit.** If `FinishMove` was proposed first, there is no replay. The copy then has every update to the source, and
[is checkpointed](finished_seal_accepts_no_replay.md). Since that fix, only release 0.4.0 proposes the `Void`.

**Tests.** `recovery/moving_keyspace_accepts_no_replay`, `move_copies_a_replay_to_its_source`, `source_of_a_move_accepts_no_replay_once_the_end_of_the_move_is_proposed`.
