# An unfinished move gives no signal

**Found by** an independent tester (a model).

**Symptom.** While a move, a seal or a retirement waited for a replica and its keyspace refused updates, `latchdb_ready` stayed 1,
so no critical alert fired. `explain` called a key of the destination unwritten, and `cancel-move` of the destination printed "No
changes."

**Cause.** None of the three looked at the state of the keyspace.

**Fix.** The metric is 0 meanwhile, `explain` replies `LAGGING`, and `cancel-move` asks for the source.

**Cost.** A planned move of over a minute fires `LatchdbRegionRefusesUpdates`. The metric still stays 1 while a home region is
reachable but cannot commit; that region fires the alert itself.

**Tests.** `schema/unfinished_move_gives_no_signal`.
