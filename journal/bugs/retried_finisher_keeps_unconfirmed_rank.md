# A retried finisher keeps an unconfirmed rank, and a later one passes it

**Found by** an independent tester (a model).

**Symptom.** A replica crashed after it had divided a request. The client sent its two finishers again at another replica,
followed by a third. All were acknowledged, and the third won.

**Cause.** The owners had logged provisional claims of the first attempt, 2 s ahead. Under `Ranking::Assigned`,
`order_repetition` blocks nothing, and `is_awaiting_claim` does not wait for a confirmation. The second origin confirms only the
claims of its own group, which thus rank first.

**Fix.** The acknowledgement of a ranked update waits for the provisional claims of earlier groups, and so does the confirmation of
its own group. It does not wait for later groups, since two requests could then wait for each other.

**Cost.** Such a retry takes up to 2 s. A second origin whose clock is far behind [needed another fix](retry_with_earlier_clock_reorders_finishers.md).

**Test.** `races/retried_finisher_keeps_unconfirmed_rank`.
