# The commit window stays at its minimum if the mirror has a slow disk

**Found by** an independent tester (a model).

**Symptom.** With one of three replicas stopped and syncs of 150 ms at the mirror, 61% of 2 MB/s of results got `OVERLOADED`. Before the
[commit window](saturated_links_refuse_all_updates.md), 12 to 19% did. With an equally slow disk at the origin too, 17 to 20% do.

**Cause.** `Origin` passes only the latency of its own sync to `CommitWindow::record_sync`. The period of the window is then about 100 ms, which
is shorter than one commit, so the window stays near its minimum of 200 KB.

**Test.** `limits/slow_mirror_refuses_updates`.
