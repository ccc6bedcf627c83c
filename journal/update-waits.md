# One table for waiting updates

**Problem.** An update could wait in 12 containers of `UpdatePipeline`, each with its own expiry. A new reason to wait needed a container, an expiry, and a line in `get_deadline`,
and nothing showed that one was missing.

**Decision.** `WaitTable` has every sub-request that validation has neither logged nor failed. `WaitReason` says what it waits for. One `match` gives each reason its deadline, and one
its answer at that deadline, so a new reason does not compile without both. It replaces nine lists.

| Option | Verdict |
|---|---|
| One list for each kind, in one array | Chosen. Each kind keeps its order of retries, and its cost in a run of the timers. |
| One map, with an index by deadline | Not built. The timeout of a wait for admission changes with the replica's state, so those need a scan anyway. |
| Also the queue, the pending batches, the forwarded requests, the token waits and the blocked updates | Left apart. They have byte limits or an order of their own. |

The simulator's fingerprints were equal before and after, in 100 ordinary schedules and in 14 with a spanning region. For that, the timers still expire the kinds in three calls,
between those of the other containers. No gain in speed was expected or measured.
