# One outage of the webhook with a backlog still makes a standby repeat calls (open)

- **Found by** an independent tester (a model), in the review of [an earlier fix](standby_repeats_calls_after_outage.md).
- **Symptom:** the webhook replies 503 for 15 s while 12,000 events fire, and then takes 0.5 s for each call. The standby takes over twice, and 300
  events that fired after the recovery get two calls. The same backlog without the outage causes no takeover. With 6,000 events, none started either.
- **Cause, from the logs and by reading:** `TakeoverTimer::record_success` assumes that the leader retries the events of an outage within 25 s. With a backlog,
  they stay overdue for longer, so the standby's successes with those same events outlast the delay.
- **Rejected design, not implemented:** list the whole feed at the first success, and count no success with a listed event. A standby cannot tell the backlog
  of an outage from that of a one-way cut. It would deliver the latter at 1,024 events in 10 s, so late prizes would replace repeated calls, which the event ID makes harmless.
- **Test:** `connectors/standby_takes_over_during_backlog`.
- **Repeats:** all five runs with 9,000 to 15,000 events had a takeover, and two had repeated calls for new events. Those seem to need a takeover that outlasts the backlog.
