# A replica that starts in a minority uses the baseline of an earlier partition

**Found by** an independent tester (a model).

**Symptom.** A replica is killed while it is cut off. Its region writes more than `minority_backlog_bytes`, and then loses power. The replica returns with one peer, and refuses every update with
`minority_backlog`, although that pair has written nothing. Its peer accepts them.

**Cause.** The file `minority.baseline` still has the size at the first cut. `MinorityBaseline::inherit_baseline` takes the greatest baseline of that file and of the peers' reports. The peer
has no file, and uses the size of its checkpoint, `initial_bytes`. But it reports `None` while it polls, and is not asked again.

**Fix.** Once a polling replica knows any baseline, it raises that to its own `initial_bytes`, and reports the result. It also keeps asking the peers that have reported none.

**Cost.** A query every 100 ms to each reachable peer that has no baseline, while this replica has reached no majority since its start. The peer's bound is its checkpoint, so the
region's writes between that checkpoint and the power loss still count against the limit.

**Test.** `repair/minority_uses_baseline_of_earlier_cut`.
