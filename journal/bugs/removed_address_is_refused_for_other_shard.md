# The address of a removed replica could not be used in another shard

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** `replica add` failed with `peer_address .. is used twice`, and named a replica that another shard had removed.

**Cause.** A removal does not update `members.toml`, and an addition dropped only the former members of its own shard from it.

**Fix.** If the validation fails, the command asks every shard for its members, and validates again without the former ones. It holds the directory's
lock, and waits until each shard has the recorded changes, so it drops no entry that another command has just added.

**Wrong at first.** The list of removed names in the address book lags behind a removal that has just returned.

**Test.** `shards/removed_address_is_refused_for_other_shard`.
