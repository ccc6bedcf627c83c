# No other region can settle the increment of a writer that was issued as the cut began

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

**Symptom.** A RESP client sends `WRITER` and `INCRBY` to eu-1 just after eu is cut off, for a counter with `survives = "region"`. The increment gets `UNKNOWN`. Every retry at us-1, for the 20 s of the script, gets
`REFUSED the writer_id is not known here yet: retry this increment in the region that issued it`, and eu refuses such updates too. The client cannot take a new writer for it, since the first attempt may count.

**Promise.** D13, D5. docs/surviving-a-region.md#clients: "Any writer works, and its increments may be retried in any region", and "Retry them in another region".

**Trigger.** The outage of one region, with a writer that an ordinary replica issues between one network delay before the cut and its detection. Clients that take a writer for each connection or job hit that window in every outage.

**Runs.** With the writer issued after the cut, 5 of 5 failed. With one issued 1 s before it, 0 of 4.

**Cause.** `WriterIssuer::answer_requests` returns a writer once its own region has its registration. A spanning member that lacks it gets `WriterOwner::Unknown`, and `route_increments`
(crates/replica/src/updates/writer_routing.rs) can only ask the dark region. By reading, the reply becomes `EXPIRED` once that region is declared destroyed, so the outcome is never known.

**Same mistake.** None in the libraries' own dots, which come from `create_spanning_writer`. Python's `create_writer` has it.

**Fix (a guess).** Refuse, instead of forward, an increment for the spanning region until another region is known to have its writer, so that `UNKNOWN` implies a registration there. Or forward the registration with the increment, and
accept an unknown writer of an unreachable region. Or limit the promise to writers from a spanning member.
