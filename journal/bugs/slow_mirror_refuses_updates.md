# The commit window refused updates while the only mirror had a slow disk

**Found by** an independent tester (a model), as a regression of the [commit window](saturated_links_refuse_all_updates.md).

**Symptom.** With one replica down and syncs of 150 ms at the mirror, 61% of 2 MB/s of updates got `OVERLOADED`, instead of 12 to 19%.

**Cause.** The window's period followed only the origin's own sync. It was shorter than a commit, so the window stayed at its minimum.

**Fix.** While the last probe of the mirror took under 20 ms, the period follows the latency of the last commit. After 600 ms of that, the minimum window does too.
Six runs refused 7 to 14%.

**Failed attempts.** Without the higher minimum, a third of the updates were still refused. The average round trip of probes revealed a saturated link seconds too late.

**Cost.** None was measured.

**Test.** `limits/slow_mirror_refuses_updates`.
