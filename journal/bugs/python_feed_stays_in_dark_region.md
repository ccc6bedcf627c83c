# A library's feed consumer stayed in a cut-off region

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A consumer that listed two regions got only empty pages from its dark one, while the other had events of a keyspace that survives a
region.

**Cause.** An empty page counts as a success, and an idle consumer sends no update whose refusal could move it.

**Fix.** A replica replies `LAGGING` instead of an empty page of such a keyspace if it reaches no spanning member of another site, and none of its own
that accepts updates. A minority of a region already did so. The libraries then try the next region, for that request only.

**Cost.** A consumer that lists only the dark region gets errors instead of empty pages.

**Tests.** `python_feed_stays_in_dark_region` and `rust_feed_stays_in_dark_region`.
