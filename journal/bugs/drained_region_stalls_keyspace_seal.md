# A drained region stalls the seal of a keyspace

**Found by** an independent tester (a model).

**Symptom.** After an interrupted `remove-region` of the region with the cluster's first member, `schema seal` made its keyspace
refuse updates, and never completed. Release 0.2.0 does so too.

**Cause.** `is_completing_member` chose the first member, which can propose nothing while it drains.

**Fix.** It skips draining members. Two members that both propose, as in mixed releases, do no harm.

**Tests.** `schema/drained_region_stalls_keyspace_seal`.
