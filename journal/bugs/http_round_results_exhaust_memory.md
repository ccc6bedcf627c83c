# The results of HTTP queries exhaust memory

**Found by** an independent tester (a model).

**Symptom.** 600 requests of 200 bytes for a round of 4 MiB ended a replica that had 5 GiB.

**Cause.** The size of a result was estimated from the requested page counts, so these took no share of the buffer budget.

**Fix.** The engine charges twice the real size of the results to the budget when it delivers them, and fails the request if there
is no room. The JSON then takes over that reservation.

**Cost.** Beyond the budget, large requests get 429, where some used to queue.

**Tests.** `limits/http_round_results_exhaust_memory`.
