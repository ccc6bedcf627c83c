# A replica that restarts behind a partial cut counts the writes of the majority

**Found by** an independent tester (a model).

**Symptom.** A replica reaches only one peer, which reaches the whole region. After a restart, it refuses every win with `minority_backlog` once the
majority has written `minority_backlog_bytes`. Without the restart, it accepts them.

**Cause.** `MinorityBaseline::inherit_baseline` [keeps asking](minority_uses_baseline_of_earlier_cut.md) a peer that has no baseline, and one that
reaches a majority never has one. While the poll lasts, each timer run calls `set_minority_baseline` with the stored value, which undoes
`exclude_writes_of_unreachable_origins`.

**Fix.** Once a baseline is known, `inherit_baseline` includes the value to which the replicator has raised it. That value is stored and reported too.

**Cost.** None. The poll still continues.

**Test.** `repair/polling_minority_counts_writes_of_majority`.
