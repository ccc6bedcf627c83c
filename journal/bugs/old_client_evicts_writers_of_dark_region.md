# A client of release 0.3.0 evicts all writers of a dark region

**Found by** an independent tester (a model), in release 0.4.0.

**Symptom.** While eu is cut off, one Python client of release 0.3.0 keeps incrementing a counter with `survives = "region"`. After 3,000 refused calls, the retry of another client's
increment of an ordinary counter gets `EXPIRED`, so an unknown outcome of that client could never be settled.

**Promise.** Q7, C2, D5, as in `counters/refused_increments_evict_other_writers`: two clients exist, and none of the new writers counts anything.

**Trigger.** The outage of one region, and a game server whose library has not been upgraded yet.

**Runs.** With the library of 0.3.0, 3 of 3 failed. With the current one, 0 of 2.

**Cause.** That library retires its writer after every `REFUSED` whose message does not start with one of five prefixes, and takes a new one for each retry. `WRITER` still works in the dark region. crates/command/src/error.rs keeps those
prefixes for that library, but the new refusals lack them: `no spanning member is reachable` (`select_receiver` in crates/replica/src/updates/forward.rs) and
`no spanning member in another region is reachable` (crates/replication/src/replicator/append.rs, passed on by the forwarder).

**Same mistake (by reading).** The Rust library of 0.3.0 matches the same prefixes. The current libraries retire a writer after `minority_backlog` too, while `WRITER` keeps succeeding.

**Fix.** Both messages now start with `keyspace option survives = "region"`, which also names the setting that causes the refusal. No code was added, and there is no cost.

Evicting unused writers first would have covered every client. It was not built, because it would shorten the time for which a new writer is guaranteed to stay known.

**Test.** `regions/old_client_evicts_writers_of_dark_region`.
