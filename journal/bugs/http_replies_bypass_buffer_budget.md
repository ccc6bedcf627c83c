# HTTP replies bypass the buffer budget

**Found by** an independent tester (a model).

**Symptom.** Clients that did not read held 2 GB of replies to updates, or of feed pages, with no 429.

**Cause.** Only the replies to queries had a reservation.

**Fix.** A request of updates reserves 256 bytes for each before it is submitted, so a 429 denies nothing that took effect. A feed
keeps the reservation of a page until the connection asks for the next. Admin replies have one too. `/status` and `/metrics` have
none, so that monitoring works at the limit; the connection limit bounds them.

**Tests.** `limits/http_replies_bypass_buffer_budget`.
