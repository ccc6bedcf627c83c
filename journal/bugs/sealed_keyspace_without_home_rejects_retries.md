# A sealed keyspace replies `WRONGREGION` forever after the removal of its home region

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** A retry of an update that the final value contains, and a late update, both get `WRONGREGION` with the reason `home_region_unreachable`,
instead of `OK` and `SEALED`. After a restore without that region, they get `REFUSED`. Before `24ceb717`, the removal was refused.

**Cause.** Not traced in the code. The replies indicate that an update is routed to the home region before the final value of the sealed keyspace is
consulted.

**Test.** `membership/sealed_keyspace_without_home_rejects_retries`.
