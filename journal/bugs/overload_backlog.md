# K29: lasting overload

- **Found** in the work on [overload](../overload.md). One part is fixed.

| Part | Tried | Result |
|---|---|---|
| The throttle counted updates, not bytes | In the simulator, three replicas were offered updates of 1 KB for 3 s, at six times the rate of their joins. | The first seal waited for the whole run. An origin whose joins are behind now also stops at 1 MiB of unapplied batches. Seals then waited 1.4 to 1.7 s, and the first replica acknowledged 17,000 to 19,000 updates instead of 5,000 to 12,000. At thirty times, seals still waited for the whole run. |
| The slowest replica's backlog grows | The same load at 1.5 times the rate, on equal machines. | The backlog stopped at 7 to 9 MB, once all three shed. Unequal machines were not run. |
| Queries have no queue timeout | Not tried. | Their number and bytes are limited, and their time in the queue is not. |

- **Open:** only a backlogged replica sheds, so one that is slower than its peers falls behind for as long as the load exceeds its own capacity. By the code,
  `inbox_bytes` bounds its memory, and it replies `LAGGING` instead of a stale answer. Making its peers shed would let one slow machine set the rate of a region.
- **Cost:** with all the load at one origin, the throttle acknowledged up to 40% fewer large updates in these runs.
- **Tests:** `seals_continue_under_an_overload_of_large_updates` in the simulator.
