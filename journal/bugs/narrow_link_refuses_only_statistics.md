# A narrow link collapsed while its replicas were short of CPU (partly open)

**Symptom.** The script limits a link to half of the offered load. With two to six copies on three busy cores, 4 of 44 runs had a result that was not final in the other region within 3 s.
In one trace, the oldest round had waited for 10 s. No result was refused, and no answer was wrong.

**Cause.** The hub itself overflowed the link, with up to ten times what it delivered.

| Step | Fix |
|---|---|
| An interval of 60 ms between acknowledgements counted as a pause, which suspended the decrease of the window for whole rounds. An idle sender has such intervals too. | A pause is a step in the round trip, and excuses only the loss that is reported with it. An overflow behind a queue between the pauses limits the window. |
| The hub opened connections to other relays, each with an open window. | Every connection of the region's hubs and origins starts from the capacity in the hub's report. |
| A connection that delivered little counted as too slow to have caused the queue, even with 4,384 kB lost in a round. | It is judged by its sent bytes. |
| After nine congested rounds, a full queue passed for a longer route, and the window reopened. | A window that was decreased for loss is not restored. |

**Fixes that failed.**

| Attempt | Result |
|---|---|
| Limiting the window despite a pause, without marking the path as narrow | 18 of 24 runs failed, because the hub reported no backlog. |
| The fixes above alone | No result was late, but in 4 of 12 runs the refusals continued for 30 s after the link was widened. The delay of the CPU looked like a queue, and is now [subtracted](../narrow-links.md#pacing). |
| That too | 2 of 6. The backlog of each burst kept the link marked as narrow, and the hub took the capacity from its own report again. A short backlog on a link that is half idle no longer counts. |

**Result.** In 48 runs with six copies on three cores, at load averages of 65 to 250, no result was late, and the refusals always ended.
Six replicas that had 0.6 to 1.1 cores of the 5 that they needed refused over a million updates on a wide link, and none as `narrow_link`.

**Open.** Three of those 48 runs failed, because they refused nothing. Their client waits for each reply, and had offered at most a fifth of the link's rate, so that was right. The script stays an expected failure until it has a load that does not wait.
With so little CPU, a hub also refuses more than it must: its timers are late, so it sent a quarter to a half of the link's rate.

**Tests.** `limits/narrow_link_refuses_only_statistics`, and the last three tests of `crates/datagram/tests/congestion.rs`, of which each failed before its fix.
