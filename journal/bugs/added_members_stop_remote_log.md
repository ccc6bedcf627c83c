# Added members stopped the writing of the entries of other regions

**Found by** an independent tester (a model), as gaps in the fix of [crashed_survivors_forget_lost_region](crashed_survivors_forget_lost_region.md).

**Symptom.** Region eu got three members that were not started. Region us was destroyed, eu crashed, and it no longer answered yes on a win from us.

**Cause.** The middle member of a failure group writes the `remote-N` files. In a group of two, that was the added one.

**Fix.** The middle voter writes them, and an added member votes only once it runs. A replaced writer continues until its next checkpoint begins. A new one requests a
checkpoint, since a replay cannot pass the entries that it has skipped. Three other faults of those files were fixed with it:

- A failed write deleted all files. They now stay, and writing resumes after a checkpoint.
- A failed job was repeated, with a warning, every 20 ms. The next one now waits for that checkpoint.
- The replay did not count blocked entries toward the memory limit.

**Cost.** One checkpoint for each change of a writer, and two for a failed write. A full disk no longer gets the space of those files, up to 2 GiB, before a checkpoint has succeeded.

**Tests.** `recovery/added_members_stop_remote_log`, and the simulator's `scripted::remote_log`.
