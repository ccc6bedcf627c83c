# A replacement never caught up after the loss of a second failure group

- **Found by** the simulator, as seed 9301618 at `e46e094` and seed 10003219 at `128832b` (`removal_stalled`).
- **Symptom:** a failure group was replaced, and seconds later another was lost. Its replacements stayed at "catching up", so no stream
  could be replaced, and `replica remove` was refused.
- **Cause:** an [empty replica](destroyed_replicas_keep_running.md) copied only from a majority of the voters. The first replacements had no
  vote yet, and the change of the voters needed the lost group.
- **Fix:** a majority of the members, weighted by failure group, suffices too.
- **Cost:** while the voters and the members differ, replicas that were declared destroyed can mislead an empty one with a majority of either.
- **Tests:** `replacement_catches_up_although_most_voters_are_removed_or_down`. It has no script, since the second loss must fall into the change of the voters.
