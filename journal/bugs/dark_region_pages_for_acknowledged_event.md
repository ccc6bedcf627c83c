# A cut-off region raised `LatchdbFeedStalled` for a paid prize

**Found by** an independent tester (a model).

**Symptom.** Five minutes into a region's outage, a second critical alert named an event that was acknowledged elsewhere.

**Cause.** All replicas of that region lacked the acknowledgement, so their median did too.

**Fix.** The rule omits the regions that `LatchdbRegionUnreachable` names.

**Cost.** While both sides of a partition are named, a stalled consumer raises no alert of its own.

**Tests.** `deployment/dark_region_pages_for_acknowledged_event`, `deploy/alerts.test.yml`.
