# The commit window refuses updates while the only mirror has a slow disk (open)

**Found by** an independent tester (a model), as a regression of the [commit window](saturated_links_refuse_all_updates.md).

**Symptom.** With one replica down and syncs of 150 ms at the mirror, 61% of 2 MB/s of updates get `OVERLOADED`, instead of 12 to 19%.

**Cause.** The window's period follows only the origin's own sync. It is shorter than a commit, so the window stays at its minimum.

**Failed attempts.** Each attributed the latency of a commit to the disks while the average round trip of probes was under 20 ms.

| The latency sets | Accepted with the slow mirror | `saturated_links_refuse_all_updates` |
|---|---|---|
| The period and the minimum window | 85 and 90% | Failed in 1 of 2 runs |
| Only the period | 65, 66 and 80% | Held in 3 runs |
| The period, and after 600 ms the minimum window | 83 to 91% | Failed in 2 of 3 runs |

The average probably reveals a queue too late. The last attempt is `experiments/commit-window-with-slow-mirror.patch`.

**Next.** Use the last round trip to the mirror, or let the mirror report the duration of its sync.

**Test.** `limits/slow_mirror_refuses_updates`, which is expected to fail.
