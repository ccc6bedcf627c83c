# A log line can follow the error with which a replica exits

**Found by** the project's own tests.

**Symptom.** The last line of a removed replica's log was `peer is disconnected`, not its reason to exit. That failed
`removes_a_running_region_and_adds_it_again` once.

**Cause.** Other threads keep logging until the process has exited.

**Fix.** The log's writer drops every line after that error.

**Tests.** `wait_for_exit` of the process tests requires the error as the last line. It meets this race only rarely.
