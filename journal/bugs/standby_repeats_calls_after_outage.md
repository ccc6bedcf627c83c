# After an outage of the webhook, a standby repeated every call for 30 s

**Found by** a review of the code (a model).

**Symptom.** The webhook replied 503 for 10 s. After its recovery, it got 40 calls for 20 new events.

**Cause.** A standby took one successful attempt as proof that the leader was at fault. But a leader retries a failed event only when its feed returns
it again, within 20 s, so the standby was often the first to call the recovered webhook.

**Fix.** A takeover needs successes at overdue events that are at least 25 s apart. Until then, the standby delivers only overdue events.

**Rejected.** A flag for recent failures in the heartbeat. One event that is always rejected would set it forever, and delay each prize during a one-way cut.

**Cost.** In the first 25 s after a standby has begun to deliver for a leader that is cut off, each event is 10 s late, and it delivers 1,024 at a time.

**Limit.** Both instances retry the events of the outage itself, and their calls can overlap. A standby cannot tell whether the leader has such an event,
and if it left them all to the leader, a one-way cut would block them. Two outages within 2 minutes can still start a takeover.

**Tests.** `connectors/standby_repeats_calls_after_outage`, `takeover_needs_a_series_of_successes_that_outlasts_the_delay`.
