# The owner of "updates keep their order"

**Problem.** The rule was spread over three crates. In the replica, four fields of a request decided which sub-request may run. Its counts overlapped,
so "nothing is running" was a subtraction of three numbers.

**Rejected on paper: one object for all layers.** The library, the connection, the engine and validation run on different threads or machines, and each knows
something that the others do not, such as whether a fill completes its round.

**Chosen.** `latchdb_command::update_order` has every rule that needs no state: which updates conflict, what a failure blocks, and where a request may be divided.
It names the type that guards each layer. The replica had none, and now has `SubRequestOrder`. Its fields are private, each sub-request is in exactly one of three
states, and a transition from a state without any sub-request fails an assertion.

**Check.** The traces of 60 simulator schedules are identical before and after.
