# A session reads past an update that an undetected rollback has lost

- **Found by** an independent tester (a model).
- **Symptom:** two disks are rolled back in the way that [no replica can detect](../rollback-witnesses.md#what-has-no-fix), and exactly one batch of the
  session's token is lost. The session reads nil instead of `LAGGING`.
- **Cause:** the token names sequence L + 1. The stream closes without a loss at length L, so its `Close` has that sequence. Tokens named only a lossy `Close` under an alias.
- **Tests:** `recovery/session_reads_past_rolled_back_update`, `undetected_rollback_of_one_batch_ends_its_session_even_after_its_stream_is_forgotten`.

These options were rejected:

| Option | Obstacle |
|---|---|
| Name every `Close` under an alias, and refuse a plain L + 1 | Tokens of release 0.3.0 name an ordinary `Close` that way, and a rolling upgrade closes every stream. Their sessions would end without any loss. |
| The same, only for tokens from after the activation of wire version 6 | A join of an old and a new token has the old positions and the new catalog version. |
| The same, only for streams from after that activation | This should work. Each stream needs a flag, and the positions that a state delta lends to tokens need the alias too, in barriers and in the gate. |
| Make a `Close` lossy if all of its holders have restarted | A lossy stream is never forgotten, so each power loss would grow the table for good. |

Even the third only postpones the wrong answer. An undetected loss leaves an ordinary stream, and once that is forgotten, every position in it counts as covered.

## Fix (version 6)

Two holders that have not restarted know every committed batch. Any other quorum marks its `Close` as **unverified**.

- A token names such a stream at its last batch, and the `Close` under the alias. A position beyond the length is then always a lost batch.
- Only replicas of version 6 write the mark, so no token of 0.3.0 names such a `Close`.
- The stream is forgotten like any other, but its length stays. That takes about 12 bytes in a checkpoint for each stream that a power loss ends.

The first idea was to mark the stream, as in the third option. Marking the `Close` leaves the tokens of all other streams as they were, and also says which lengths to keep.

**Since [fixed](second_loss_hides_behind_retirement.md):** a token could imply the lost batch through a retirement, if the retiring batch survives on a third disk while every record of the first `Close` is lost.
That takes a retiring stream with a holder that has applied that `Close` and has not stored it. The same condition allows a [second `Close`](second_close_after_three_disk_losses.md).
