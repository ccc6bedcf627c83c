# No other region can settle the increment of a writer that was issued as the cut began

**Found by** an independent tester (a model), in release 0.4.0.

**Symptom.** A RESP client sends `WRITER` and `INCRBY` to eu-1 just after eu is cut off, for a counter with `survives = "region"`. The increment gets `UNKNOWN`. Every retry at us-1, for the 20 s of the script, gets
`REFUSED the writer_id is not known here yet: retry this increment in the region that issued it`, and eu refuses such updates too. The client cannot take a new writer for it, since the first attempt may count.

**Promise.** D13, D5. docs/surviving-a-region.md#clients: "Any writer works, and its increments may be retried in any region", and "Retry them in another region".

**Trigger.** The outage of one region, with a writer that an ordinary replica issues between one network delay before the cut and its detection. Clients that take a writer for each connection or job hit that window in every outage.

**Runs.** With the writer issued after the cut, 5 of 5 failed. With one issued 1 s before it, 0 of 4.

**Cause.** `WriterIssuer::answer_requests` returns a writer once its own region has its registration. A spanning member that lacks it gets `WriterOwner::Unknown`, and `route_increments`
(crates/replica/src/updates/writer_routing.rs) can only ask the dark region. By reading, the reply becomes `EXPIRED` once that region is declared destroyed, so the outcome is never known.

**Fix.** A replica in the writer's site neither forwards nor logs an increment of such a keyspace until the spanning region has the writer's alias, or
gossip from another site covers the writer's registration. It asks its peers in other sites for that gossip, and replies `REFUSED` after 2 s. So `UNKNOWN`
implies that another site has the writer. Delaying `WRITER` instead would stall ordinary counters at the start of each cut. Accepting an unknown writer
would count a forgotten one twice.

**Cost.** The first increment of a new ordinary writer in such a keyspace takes one or two more round trips between regions. The libraries' own dots,
which come from spanning members, are not affected.

**What remains (open).** A client that loses its connection before it reads that `REFUSED` still cannot settle the increment elsewhere until the region returns.

No rule of the spanning region can settle it. Take two histories in which the writer's region is dark. In the first, it issued the writer behind the cut. In the second, it
issued the writer long ago, the increment counted, and the bounded tables have since forgotten the writer. A writer ID is random and has no time, so the other regions get the same request in the same
state. `OK` without a new record loses the increment in the first history. A new record, or `not_counted`, counts it twice in the second. Accepting unknown writers only until
the first one is forgotten would also accept invented ones, and skip the check of the writer's access token, which only the registration has.

So the writer's region would have to withhold the writer. It cannot know at `WRITER` for which keyspaces that is, so every ordinary counter would be unavailable to new clients in a
cut-off region. The other way is an ID with an authenticated time and creator, which does not fit its 63 bits. A writer from a spanning member, as the libraries use, has no such window.

**Tests.** `regions/writer_of_dark_region_is_refused_elsewhere`, and `regions/unread_refusal_leaves_increment_unsettled`, which is expected to fail.
