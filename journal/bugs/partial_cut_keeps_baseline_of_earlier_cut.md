# A replica that starts behind a partial cut keeps the baseline of an earlier cut

**Found by** an independent tester (a model). It is open.

**Symptom.** A replica is killed while it is cut off, and its region writes more than `minority_backlog_bytes`. It starts while it reaches only one
peer, which reaches the whole region. It refuses every win with `minority_backlog`, although it has written nothing.

**Cause.** The [earlier fix](minority_uses_baseline_of_earlier_cut.md) needs a peer that reports a later baseline. At a peer that reaches a majority,
`MinorityBaseline::send_report` always reports `None`, so the value in `minority.baseline` stays.

**Not built.** That peer could report its applied bytes. Those include the minority's own writes, so each restart would reset the limit.

**Test.** `repair/partial_cut_keeps_baseline_of_earlier_cut`.
