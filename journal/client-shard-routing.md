# Routing in the libraries and the connector

**Problem.** Both libraries assumed one cluster: one pool, one token, one set of writers. Their retry rules for dots, seals and fills
had taken many fixes, and must not be written a second time.

**Decision.** A client holds one unchanged client for each shard, and a thin layer divides calls among them.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a key finds its shard | `list_shards` once, and a check of the cluster ID on each connection | Following `MOVED`. Slots never move, so it would only add a path that never runs. |
| Which replicas | Up to six for each shard in each region of the caller's addresses | All regions: an unsharded client leaves its region only if told to. |
| A replaced replica | List again every 3 s while an address fails, and replace that shard's pool | Editing a pool in place. Requests hold indexes into it. |
| `ALLOF`, `ANYOF` | One request for each shard, with waits of at most 1 s | One long wait. `BATCH` cannot cancel, so each decided `ANYOF` would leave a request for up to an hour. |
| Feeds | One read for each shard, kept between calls | Racing fresh reads. It discards pages, and a busy near shard starves a far one. |
| A failed shard in a feed | Its error is returned as soon as it occurs, and the other reads continue | The first draft returned it only if no shard had events. A busy feed would have hidden unpaid prizes. |
| The connector | One reader for each trigger and shard, and one election | An election for each shard. If the shard of the heartbeats is down, every instance delivers, which the idempotency key covers. |

Only the chosen designs were built, so the reasons are arguments and not measurements.

## `hash_tag` and moves

A move renames every key, so a key without a tag would change its slot. The search for inconvertible keys already visits every key, before
the move and again after its barrier, so it checks the tag too. A race moves only between keyspaces that both have a `hash_tag`: after
`restore --shards`, an untagged one holds the claims of other shards' keys.
