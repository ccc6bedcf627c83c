# Removing a running region

`replica remove` keeps three failure groups in a region, and `declare-destroyed` gives up what only the stopped disks hold. So no
command removed a region safely.

| Option | Result |
|---|---|
| Stop the region, compare frontiers, and declare it destroyed | Rejected on paper. A cut-off pair may own a stream that nobody else knows, and seals stall from the stop to the declaration. |
| Refuse updates, run a barrier, and remove at once | The updates are then only in the survivors' memory. The mutation `remove_region_without_checkpoints` is this design. |
| Wait for checkpoints of the requester's current frontier | Rejected on paper. A request lasts 4 s, heartbeats advance the frontier between its repetitions, and a large checkpoint takes longer. |
| Record the frontier in the catalog, and wait for checkpoints of that | Chosen. Any replica can resume any step. |

A barrier also runs before the region refuses updates, so a missing member costs no availability. There is no cancellation: it
would race with a removal at a replica that has an older catalog.

A forced `Close` would discard the last heartbeats, which a session token can name. From wire version 5 on, the region
[closes its streams first](bugs/remove_region_returns_before_streams_close.md).
