# With shards, a repeated `declare-destroyed` never reaches the names that were added to it

- **Found** by an independent tester (a model).
- **Symptom:** the command fails with "start eu-s0-3, or declare them destroyed too". With that name added, it fails with the same advice every time.
  A command with only the further names succeeds.
- **Cause:** no shard lists the names of the first attempt any more. `remove_members` sends those first, one at a time, and returns at the first error.
  That is the error of `check_closes`, which waits for the member that the command has not sent yet.
- **Fix:** the listing of shards has the shard of each removed replica, so each shard gets all of its names in one request.
  Unknown names still come first, so a misspelled one changes nothing.
- **Limit:** a removed replica that has never announced an address is in no listing, and is still sent alone.
- **Test:** the script of this name.
