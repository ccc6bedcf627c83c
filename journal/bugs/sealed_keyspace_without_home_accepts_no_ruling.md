# A sealed keyspace accepted no `RULE` and no import without its home region

**Found** as the limit of [an earlier fix](sealed_keyspace_without_home_rejects_retries.md).

**Symptom.** After `remove-region`, the retry of a ruling got `WRONGREGION` forever, and the repetition of an import failed. After a restore without
that region, a disputed round could never be decided.

**Cause.** `prepare_ruling` and the checks of a baseline required the home region.

**Fix.** If a restore has omitted the home, the keyspace already follows global finality. Its rulings now take the path of a keyspace without a home
region, so the rule that selects the winner is unchanged. If the home was removed, any origin answers from the winning ruling, which `remove-region`
has required. An imported row is compared with the final value, like any other update.

A region that is added later under the omitted name would become the home, and its watermark could pass a ruling that is still in flight. `replica add` refuses that name.

**Rejected.** Refusing a restore while a round has no ruling: one dispute would then require three more replicas during a disaster.

**Cost.** The name of an omitted home cannot be used for a region until its sealed `slots` keyspaces are retired.

**Limit.** If the home was declared destroyed, a round without a ruling accepts none, because the watermark of that region is infinite. A restore without that region lifts this.

**Tests.** `backup/sealed_keyspace_without_home_accepts_no_ruling`, `omitted_home_of_sealed_rounds_cannot_be_added_as_a_region`.
