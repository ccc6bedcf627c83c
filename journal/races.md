# The first k keys

| Option | Outcome |
|---|---|
| The application seals a set at 1,000 members | It excluded 50 earlier finishers in a cut-off region. |
| Order keys by the timestamps of their wins | Not built. Each win would need an admitted stream, and each tally a timestamp per event. |
| Only the origin of the last win logs a claim | The model rejects it. Concurrent wins reach the threshold with no last one. |
| Every admitted origin logs a claim for each unclaimed key that meets the threshold | Chosen. The lowest `k` claims win once finality has reached them. |

The model breaks ties by key. All claims of a batch share a timestamp, so after a pause that would rank players alphabetically. A claim
therefore carries its index in the batch, and an origin lists keys in the order in which they met the threshold there.

An origin has one batch of at most 1,000 claims in flight. Otherwise it would repeat them in every batch until the first is applied.

A key fires only where it has both won and met the threshold, so a consumer's `ATLEAST` agrees with the event. After a loss beyond the fault
model, a claim can outlive its key's updates. The key keeps its position, and fires when they are replayed. The simulator's history did not allow for that at first.

One run through one Python client. Release build, three local replicas with their data in memory, 32 cores with a load average near 85.

| Trigger | Finishers | Writing all but one | From the last one's win to its accepted `FEEDACK` |
|---|---|---|---|
| `first = 1000` | 1,000 | 11 ms | 36 ms |
| `first = 1000000` | 1,000,000 | 7.6 s | 102 ms |
| Without `first` | 1,000,000 | 6.2 s | 3 ms |

The last column includes the client's backoff after `LAGGING`.
