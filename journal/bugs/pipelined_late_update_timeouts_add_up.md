# The timeouts of pipelined updates to a closed key add up

**Found by** an independent tester (a model).

**Symptom.** While seals waited, each pipelined pair of a late update and a query of its key delayed the later replies of the
connection by 3.5 s.

**Cause.** An update is held until the earlier query of its key is answered, and its timeout started then.

**Fix.** Once an update of a connection has waited for seals until its timeout, the updates that were read before that moment are
submitted as overdue. Rulings and those to a closed key get `UNKNOWN` at once, also at the origin that a learner forwards them
to; the others run as usual. Passing each update's arrival time was rejected on paper: an update behind a long `WAIT` would get
`UNKNOWN` from a healthy cluster.

**Cost.** A new kind of forwarded request in wire version 5.
An overdue update to a closed key of a reachable home region got `UNKNOWN` too, until a [later fix](overdue_update_fails_in_healthy_keyspace.md).

**Tests.** `ordering/pipelined_late_update_timeouts_add_up`, and `resp/tests/shared_limits.rs`.
