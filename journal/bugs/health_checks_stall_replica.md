# Health checks stall a replica

**Found by** an independent tester (a model).

**Symptom.** With 200 consumer groups, 1,500 `GET /health` requests without a token stopped the engine for 25 s.

**Cause.** Each made the engine build a whole status, all in one turn.

**Fix.** The monitoring endpoints share one request at a time, and get a status that was built after their arrival. That request
goes through `ReportQueue`, which gives reports at most half of the engine's time.

**Cost.** A check can wait for two builds of the status.

**Tests.** `limits/health_checks_stall_replica`, and the tests of `report_queue.rs`.
