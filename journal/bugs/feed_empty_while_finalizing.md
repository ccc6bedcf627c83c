# A feed was empty while newly final keys were being reported

**Found by** an independent tester (a model).

**Symptom.** After a heal made 50,000 rounds final at once, a session that had read an event at one replica got an empty page at
another.

**Cause.** `advance_finality` reports one step's worth of final keys to their triggers, and `decide_proposals` has the same
budget. `FEED` did not wait for the rest.

**Fix.** `query/feed_wait.rs` makes a page with fewer than `COUNT` events wait for unprocessed final keys, for proposals at or
below the watermark, and for a running backfill. After 2 s, a page with events is returned, and an empty one becomes `LAGGING`.

**Cost.** A short page waits for that work, and is polled every 10 ms or more meanwhile.

**Tests.** `feeds/feed_empty_while_finalizing`, `short_page_waits_until_every_final_key_is_reported`, and the mutation
`page_without_due_events`.
