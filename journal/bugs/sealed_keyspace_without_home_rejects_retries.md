# A sealed keyspace replies `WRONGREGION` forever after the removal of its home region

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** A retry of an update that the final value contains, and a late update, both get `WRONGREGION` with the reason `home_region_unreachable`,
instead of `OK` and `SEALED`. After a restore without that region, they get `REFUSED`. Before `24ceb717`, the removal was refused.

**Cause.** `prepare_update` routes an update to the home region before it reads the value.

**Fix.** Once the home of a sealed keyspace is gone, any origin answers from the final value, and logs nothing. It looks up an increment in the windows
of all regions.

**Cost.** An increment that has counted gets `DUPLICATE` instead of `OK` where its fingerprint is unknown.
An unknown dot gets `EXPIRED` instead of `SEALED` if its writer precedes a restore or a move of the keyspace. A `RULE` and an import were [fixed later](sealed_keyspace_without_home_accepts_no_ruling.md).

**Test.** `membership/sealed_keyspace_without_home_rejects_retries`.
