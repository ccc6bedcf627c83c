# A waiting `FEED` followed its trigger into a keyspace without the right

**Found by** an independent tester (a model).

**Symptom.** A `FEED` that waited during a move returned an event of the new keyspace, on which its token had no right.

**Cause.** A response was authorized again only after a reload of the tokens, or for a trigger that had been unknown.

**Fix.** The response to every request with a `FEED` is authorized again, unless the token may read everything. The engine
publishes the triggers before it delivers responses. RESP, `BATCH` and HTTP share that code.

**Cost.** One more lookup of the trigger for each page.

**Tests.** `security/waiting_feed_follows_moved_trigger`.
