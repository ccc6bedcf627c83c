# A standby did not see the events behind 1,024 that always fail

**Found by** the project, as the cost of [an earlier fix](one_way_cut_keeps_sink_on_standby.md).

**Symptom.** The leader did not receive the events of us. The webhook rejected the first 1,100 of them, and the standby never attempted the next.

**Cause.** It read only the first page of a feed.

**Fix.** If a full page is overdue and all of its attempts fail, it watches the next page. After any other page it returns to the first.

**Cost.** Each page of failing events delays such a prize by 11 s and the time of their calls.

**Test.** `connectors/failing_events_hide_prize_from_standby`.
