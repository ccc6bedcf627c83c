# A moved key read as pending in its destination (K45)

- **Found by** the project's fault runs.
- **Symptom:** a threshold that was met in the source was pending in the destination, until the replica had the whole copy.
- **Cause:** `lacks_keys` stopped updates, feeds and finality, but no other query. A session that changed to the new name
  therefore read backward.
- **Fix:** a query of such a destination waits, and then gets `LAGGING`, unless it is a threshold that is met. The copy is
  urgent, so the watermark covers all of it.
- **Cost:** the destination answers little else until the move has finished. The source answers meanwhile.
- **Tests:** `destination_of_move_gives_no_final_answer_or_event_before_the_whole_copy_is_applied`, which expected a pending
  answer before.
