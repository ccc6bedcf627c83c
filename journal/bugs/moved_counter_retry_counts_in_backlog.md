# A retry at a move's destination counted twice during a bulk backlog

- **Found** as a lead, and reproduced in the simulator. It was not run on real processes, where the backlog would have to outlast a whole move.
- **Symptom:** an increment had counted in the source. Its retry at the destination got `OK`, and counted again.
- **Cause:** a destination opens with finality, which advances with the urgent sections. The owner of the writer looked the dot up while the bulk
  section with its first use was still queued.
- **Fix:** while a section from before the end of the copy is queued, the owner refuses the destination's increments of writers from before that time.
- **Cost:** those increments get `REFUSED` until the owner has joined these sections.
- **Test:** `retry_at_the_destination_of_a_move_counts_once_while_its_first_attempt_is_in_a_bulk_backlog`.
