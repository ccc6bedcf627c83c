# `accept-loss` reported success too early (K25)

**Found by** the project itself, as known issue K25. An independent tester (a model) wrote its script.

**Symptom.** With one member down, the lost streams of eu could not close. `accept-loss` in us said that final answers resume. The alarm came afterwards.

**Cause.** The request consulted only the streams that its own replica holds.

**Fix.** It fills a catalog key that was not final at its start, and succeeds only once that is final. An open counted stream with lost logs
prevents that. It also waits for the losses that [peers report](logs_lost_is_not_raised_in_other_regions.md).

**Rejected.** Asking every member. That would fail after a restore while one replica is down, and no member suspects a loss while the wiped ones are down.

**Cost.** One more seal and one small key for each success. It fails while seals are stuck for any other reason.

**Tests.** `recovery/accept_loss_leaves_alarm`, `other_region_reports_a_loss_whose_streams_cannot_close_and_cannot_accept_it`.
