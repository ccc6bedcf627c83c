# A replica with the name of one that another shard had removed was listed nowhere

- **Found** by an independent tester (a model), who read the address book. It repeated in two runs of two, and held with a new name.
- **Symptom:** `replica add` succeeded, and the replica became ready, but no redirect, library or command found it.
- **Cause:** each catalog knows only its own removed names, and the next addition to a shard drops those from `members.toml`. The address book
  has one entry for each name, and there the removal wins.
- **Fix:** the listing of the shards has the removed names, and `replica add` rejects those. It knows a removal once gossip has brought that to the replica at `--address`.
- **Test:** `shards/removed_name_is_reused_in_other_shard`.
