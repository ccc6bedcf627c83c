# `check-restart` passed while one log had a stream that the repaired replica had mirrored

- **Found by** the simulator, as seed 9301403 at `e46e094` (`false_loss_alarm`).
- **Symptom:** a mirror lost its disk while its origin restarted. The mirror passed `check-restart`, the origin then lost its disk, and `logs_lost` was raised.
  That stream had only its first batch, which is empty, so no update was lost.
- **Cause:** audits cover applied batches. No running process had applied any of that stream, and a restarted origin waits before it closes one.
  The empty mirror did not know that it had held the stream.
- **Fix:** `check-restart` fails while the last disk report of a member has batches of a stream of which nothing is applied here.
- **Cost:** it passes only once such a stream is closed, within about 2 s of the origin's start.
- **Tests:** `wiped_mirror_is_not_repaired_while_only_the_log_of_its_restarted_origin_has_their_stream`. It has no script, since the second loss must fall into that time.
