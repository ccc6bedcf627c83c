# The feed of a race with backfill was empty while its claims were undecided

**Found by** an independent tester (a model).

**Symptom.** A consumer that read until an empty page stopped with at most 7,597 of 50,000 events.

**Cause.** The backfill of a race only makes keys candidates. `FEED` replied `LAGGING` until that visit had ended, and not until
their claims were decided.

**Fix.** A backfill, a sweep and the installation of a snapshot flag their triggers until the race has no undecided entrant, or no
free position. A flagged race, and any race of a sealed keyspace, replies `LAGGING` instead of an empty page while it has one.

**Cost.** After a restart or a state delta in a partition, the feed of a race with an undecided finisher gets `LAGGING` instead of
an empty page, until the heal.

**Tests.** `races/race_backfill_empty_page`.
