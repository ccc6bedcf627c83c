# A slow mirror stops mirroring although its peers cannot reach each other

**Found by** an independent tester (a model). It is open.

**Symptom.** The link between two of three replicas is cut, and the third has syncs of 400 ms. Once one of the two restarts, it refuses every update
with `no_mirror`. With fast syncs, it acknowledges all.

**Cause.** `has_fast_mirrors` asks only whether the slow replica reaches fast mirrors in two failure groups, and not whether those reach each other.
So it clears `can_mirror`, although it is [the only mirror](only_mirror_with_slow_disk_stops_mirroring.md) of both, and neither can open a stream.

**Not built.** The slow replica could keep mirroring while a peer is not `is_eligible`. That peer is eligible again once it has this mirror, so
`can_mirror` would oscillate. The slow replica has to know whether the peer reaches another mirror.

**Failed attempt.** With [this patch](../../experiments/slow_replica_of_three_keeps_mirroring.patch), a slow replica keeps mirroring unless it has three fast peers. Seven neighbouring
scripts hold, but all 300 updates then get `not_admitted`. Probably the restarted replica needs an origin to admit it, and the only one that it reaches has given up that role. That was not traced.

**Test.** `limits/slow_mirror_between_cut_origins_stops_mirroring`.
