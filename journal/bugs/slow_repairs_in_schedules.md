# Some schedules miss a deadline by a few seconds (open)

**Found by** the simulator, which reports them as `slow`: the condition holds later. The limit is 10 s after the heal unless another is given. No fix has been tried, and none has a script.

| Seeds | Commit | Time | What took that long |
|---|---|---|---|
| 6948, 22001445, 22069526, 31011833, 31106326 | `a40f5f1` | 10.2 to 11.0 s | Consecutive catalog changes, each of which needs a seal |
| 50016620, 50018452 | `a359362` | 15.4 and 11.0 s | An inactive group, or an unfinished retirement or seal. They were not traced. |
| 50019333 | `a359362` | 10.6 s | The report of a repair after two failure groups were destroyed. It was not traced. |
| 50026609 | `a359362` | 11.6 s | The truncation of a full log, beside four operator requests. It was not traced. |
| 42022074 | `506fb6d` | 12.4 s | A closed key, beside an added replica, a new feed group and a keyspace seal. It was not traced. |
| 31003969 | `a40f5f1` | 16.2 s of 15 | Catalog changes after replacements, before the cluster went quiet |
| 22018618, 22081244 | `a40f5f1` | 10.8 and 11.4 s | Convergence with an inbox or a cache under 5 kB |
| 21005377, 22072023 | `a40f5f1` | 12.8 and 14.0 s | Renewals, for which `check-restart` waits |
| 20011448 | `d0034f9` | Under 12 s | With caches of 211 bytes, a state delta waited for the `FETCH_TIMEOUT` of `InstallGate`, which is 5 s. |
| 20022811 | `d0034f9` | Under 12 s | With an inbox of 3,699 bytes, no replica scanned its share of a state delta in time, and the download was abandoned after about 5 s. |
| 20010471 | `d0034f9` | 10.2 s | The replacement of a stream after two failure groups were destroyed |

Two more occurred between commits, and were not traced: a replacement took 13.2 s, and a new feed group beside an added replica 14.0 s.
