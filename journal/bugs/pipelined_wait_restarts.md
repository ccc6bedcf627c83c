# Later input restarted a pipelined WAIT

**Found by** an independent tester (a model).

**Symptom.** A `WAIT 4000` behind a command that blocked the parser replied after 7.5 s. With over 64 KiB of further input, a
half-close did not end the wait.

**Cause.** The connection kept only the time of its last read. While it did not read, it watched its socket only for errors.

**Fix.** `ArrivalTimes` keeps the time of each read until its commands are executed. On Linux, a connection that does not read
also waits for `EPOLLRDHUP`.

**Cost.** None. A command that is still in the socket's buffer has no known arrival time, so its `WAIT` starts when it is read.

**Tests.** `ordering/pipelined_wait_restarts`, whose second check has the half-close, and
`later_input_does_not_restart_the_wait_of_a_command_behind_a_blocked_one`.
