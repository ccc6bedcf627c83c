# An idle feed consumer in a cut-off region blocked the queries of its session

**Found by** a tester (a model), in the fix of [`python_feed_stays_in_dark_region`](python_feed_stays_in_dark_region.md).

**Symptom.** After one poll of an empty feed, the session's ordinary queries got `LAGGING` until the heal.

**Cause.** The library asked another region, and joined that reply's token into the session.

**Fix.** An empty page from outside the region of the first attempt reveals no event, so neither library joins its token. In Python, it also moves
only the session's later feed reads to that region.

**Limit.** A page with events still joins the session to the other side, because its next query must reflect those events. After an empty page from
there, the first region can deliver an event that the other has acknowledged, which at-least-once delivery permits.

That `LAGGING` cannot be avoided within one session. The session has read eu before the page, and the page has shown that a key of us has met its
threshold. G4 requires its next `ATLEAST` of either key to say yes, and each side can answer that only for its own. A token holds positions of
streams and no keys, so a replica cannot tell which queries it could still answer. A consumer that must continue uses a session of its own, as a
sink does [for each region](cut_off_first_region_hides_prizes.md).

A library could only hide the conflict. If it dropped the page's token, a threshold in eu would read as pending after its event. If it kept one
token for each side, the same would happen for a key that both sides have updated. If it asked no other region, prizes would wait for the heal.

**Tests.** `regions/idle_feed_consumer_splits_session`, and for the limit `regions/feed_page_across_cut_blocks_session`, which is expected to fail.
