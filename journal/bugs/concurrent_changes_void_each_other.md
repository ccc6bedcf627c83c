# Concurrent commands void each other's catalog versions

- **Found** by an independent tester (a model), in the fix of [`move_hangs_after_flapping_site`](move_hangs_after_flapping_site.md).
- **Symptom:** in a spanning cluster without a fault, `activate-version`, two seals, two moves and a retirement were all unfinished after 45 s and
  over 50 catalog versions. The keyspaces of the seals and moves refused updates meanwhile. An activation and one seal did the same for 25 s in one run of nine.
  In the runs that waited, the seals finished about 1 s after the commands had timed out.
- **Cause:** the check keys of all tasks become final together, so their proposals dispute the version again. Proposals without a check key do too,
  because `RETRY_DELAY` spreads them over only about one trip between regions.
- **First fix:** after two conflicts in a spanning catalog, a task delays each proposal by a random time of up to 800 ms, until one is decided. The delay
  starts once the check key is final.
- **Failed attempts:** with the delay only after check keys, all six commands still timed out in one run of three. A delay of up to 1.5 s was no faster.
  A delay after the first conflict made two simulator tests of `catalog_home` time out.
- **What remained:** the six commands needed 12 to 27 versions, and could exceed the script's 20 s.
- **Fix:** all proposals already went to one spanning origin, but their key closes only once its batch is applied, which takes a commit between regions.
  That origin now refuses a proposal while another is in a pending batch, so the first one wins. The commands took 10 versions in each of 3 runs.
  The random delay remains for proposals at two origins, as during a failover.
- **Cost:** none. The refused task retries after 150 to 300 ms, as it did after a conflict.
- **Tests:** `upgrade/concurrent_changes_void_each_other`, and `simultaneous_additions_at_all_sites_void_no_version`, which takes 5 versions instead of 3 without the fix.
