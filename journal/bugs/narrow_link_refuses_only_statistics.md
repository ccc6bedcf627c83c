# A narrow link collapses while its replicas are short of CPU (open)

**Symptom.** The script limits a link to half of the offered load. On busy cores, a result from 10 s later was not final in the other region within 3 s.
In one trace, the oldest round had waited for 10 s when the link was widened. No result was refused, no answer was wrong, and the refusals always ended.

**Reproduction.** Two to six copies of the script shared three cores, on a machine with a load average of 55 to 100.
In the first 20 runs, 3 had the late result. In 24 more, always with six copies, 3 failed: they refused nothing, and one of them had the late result.
There the client was short of CPU too, and offered less than the link's rate, although the hubs add parity and a second copy to it.

**Cause.** The metrics of one failed run, and a log of every round of `CongestionControl` in another, show these steps.

1. An interval of 60 ms between acknowledgements counts as a pause, which suspends the decrease of a live window for up to nine rounds. A busy CPU causes such intervals, and heavy loss probably does too. The window stayed open at 80 to 90% loss.
2. The hub opened connections to other relays, each with an open window.
3. Each connection then delivered so little that it counted as too slow to have caused the queue. One kept its open window in a round with 64 kB acknowledged and 4,384 kB lost.
4. After nine congested rounds, the first round without excess loss takes the full queue for a longer route. A round under 64 KiB never has excess loss. The base round trip rose from 87 to 125 ms, and the window reopened.
5. The hub reports no backlog while its window is open, so the origins accept statistics. The gaps go to repair, which yields at about 25 kB/s for each connection.

The script is right to fail: the hub itself overflows the link, with up to ten times what it delivers.

**A fix that failed.** `experiments/decrease-window-despite-pauses.patch` limits an open window after two congested rounds with excess loss behind a queue, despite a pause. It also accepts no longer route in a round that overflowed.
Three copies of each build ran at the same time on the same three cores, eight times each.

| Build | Failed runs | With a late result | Without any refusal |
|---|---|---|---|
| Unchanged | 3 of 24 | 1 | 3 |
| Patched | 18 of 24 | 9 | 18 |

The likely reason, which was not traced: `is_narrow` is set only in a round without a pause. The patch therefore limits the window of a path that never reports its backlog.

**Next steps.** Add a narrow path with pauses to `crates/datagram/tests/congestion.rs`. Judge a slow sender by its sent bytes, and let a new connection start from the window of the one that it replaces.
A fix must keep [replicas without CPU](../narrow-links.md#refusing-statistics) from refusing updates as `narrow_link` on a wide link, so it needs that measurement and those of `benchmarks/measure_network.py`.
