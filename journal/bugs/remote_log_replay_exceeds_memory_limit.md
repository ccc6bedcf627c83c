# The replay of remote entries exceeds the memory limit

**Found by** an independent tester (a model).

**Symptom.** One restart of a replica that writes `remote-N` files, in a region of six, took its store to three times
`memory_limit_bytes`. The fix of [crashed_survivors_forget_lost_region](crashed_survivors_forget_lost_region.md) caused it.

**Cause.** The replay runs before the replica has a network. Finality cannot advance then, so no closed counter could be evicted.

**Fix.** The replay stops at 3/4 of the limit, or a sixteenth of it above the loaded size if that is more. The catch-up needs the rest.

**Cost.** The entries beyond that come from their own region. If that is lost at the same time, they are lost too.

**Tests.** `limits/remote_log_replay_exceeds_memory_limit`.
