# The lag timeouts of a pipeline added up

**Found by** an independent tester (a model).

**Symptom.** In a partition, eight pipelined queries with tokens from the other side delayed a later update by 16 s.

**Cause.** Each query is submitted after the reply to the one before it, and its 2 s started only then.

**Fix.** A connection tells the engine for how long a query has been deferred, and that time counts toward its lag timeout. Held
updates still get a new timeout each: counting theirs from the arrival would refuse updates that only waited for their order.

**Cost.** None.

**Tests.** `ordering/pipelined_lag_timeouts_add_up`.
