# Dropping a group or a trigger

A mistyped trigger fired forever. A group without a consumer kept every round in memory, until the whole cluster refused results.

| Option | Outcome |
|---|---|
| Delete the acknowledgements and claims | Not built. A backup or a digest that had started before the drop would have read half of them, batches in flight still name them, and each cold file's digest includes them. |
| Keep them as replicated state, and only stop firing, sweeping and waiting for the group | Chosen. The drop changes no digest and no file. The acknowledgements leave memory with their keys. |

The pending events of a dropped trigger are freed at once if none was acknowledged. Otherwise they share a table with the acknowledgements,
and leave with their keys or at the next restart.

| The name | Outcome |
|---|---|
| Reuse it, with a generation in the event ID | Not built. A restore from before the drop would not know the generation. |
| Reserve it | Chosen, as for a retired keyspace. That includes groups: an old consumer could acknowledge the events of the new one. |

A retirement stops updates while it counts the pending events. A drop does not, since the keyspace stays in use. It counts the events of
everything that was acknowledged before the request, through the same barrier, and any later event is one that the operator has asked to drop.

The last group of a race cannot be dropped alone. No order is recorded without a group, so a later one would get wrong positions.

In one run of `tests/faults/cold/abandoned_group_exhausts_memory.py`, an unread group filled 64 MiB with 400,000 rounds, and updates were
refused. After its drop, another 400,000 were accepted under the same limit.
