# A feed omitted the event of a cold tally that the session had just fired

**Found by** an independent tester (a model).

**Symptom.** After `OK` for the winning update, `FEED` lacked about half of 10,000 events.

**Cause.** If only the cold record can tell whether a key has fired, the store requests its load. `FEED` did not wait for it.

**Fix.** Each load that may add an event gets a number. `query/feed_wait.rs` makes a page with fewer than `COUNT` events wait for
those that were requested before its first evaluation, so a steady load cannot starve it. Loads for clients' reads do not count,
which also keeps them from delaying an activation or a retirement. While eviction is urgent, each evaluation of a waiting page
lets one background job start.

**Cost.** A short page waits for a disk read. If one of those keys has a damaged block, that replica replies `LAGGING` instead of
an empty page, and a short page takes 2 s.

**Tests.** `cold/feed_omits_event_of_cold_tally`, `short_page_waits_only_for_the_loads_that_were_due_at_its_first_evaluation`.
