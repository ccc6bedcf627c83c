# Pipelined admin requests stall a replica

**Found by** an independent tester (a model).

**Symptom.** 25,000 `get_schema` requests of one connection stopped the engine for 20 s. As many `explain` requests took over 6
GB.

**Cause.** Each response was built while the events of one turn were handled, and a request was charged only its own size.

**Fix.** The status, the schema, `explain`, a plan and the join catalog go through `ReportQueue`: a turn starts none after a
millisecond, and they get at most half of the engine's time. A connection has at most 16 in flight.

**Cost.** A report that has waited 3 s gets `OVERLOADED`.

**Tests.** `limits/batch_admin_requests_stall_replica`, and the tests of `report_queue.rs`.
