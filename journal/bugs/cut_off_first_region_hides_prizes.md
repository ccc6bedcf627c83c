# The prizes of other regions waited while every connector listed a cut-off region first

**Found by** the project, as the cost of [an earlier fix](sink_of_dark_region_displaces_leader.md).

**Symptom.** A connector listed eu and us, and reached both. During their partition, a prize of us stayed unpaid, and `/health` was 200.

**Cause.** A cut-off region answers the feed of an ordinary keyspace with the events that it has, so the client never fails over.

**Fix.** A connector with sinks asks each address for its region. With several regions, it has one more client for each, and every instance
watches each region as a standby does. Such a session reads and acknowledges in one region, so no partition can split it. Verdicts still use
all addresses. The leader's watchers skip the events that its own reader is handling.

`/health` has two more components. `regions` fails while a listed region's feed cannot be read. `events` fails while any event has failed for 30 s,
which also covers a webhook that rejects single events, and an acknowledgement that fails.

**Cost.** With several regions, a second connection to each replica, and one feed query a second for each region, trigger, shard and instance.
Such a prize is 10 s late. A region that is down makes `/health` fail, even if it has no pending event. A region of which no address has replied
since the connector's start is not known, and is not reported.

**Tests.** `connectors/cut_off_first_region_hides_prizes`, and the unit tests of `event_states.rs`.
