# Concurrent commands void each other's catalog versions

- **Found** by an independent tester (a model), in the fix of [`move_hangs_after_flapping_site`](move_hangs_after_flapping_site.md). It is partly fixed.
- **Symptom:** in a spanning cluster without a fault, `activate-version`, two seals, two moves and a retirement were all unfinished after 45 s and
  over 50 catalog versions. The keyspaces of the seals and moves refused updates meanwhile. An activation and one seal did the same for 25 s in one run of nine.
  In the runs that waited, the seals finished about 1 s after the commands had timed out.
- **Cause:** the check keys of all tasks become final together, so their proposals dispute the version again. Proposals without a check key do too,
  because `RETRY_DELAY` spreads them over only about one trip between regions.
- **Fix:** after two conflicts in a spanning catalog, a task delays each proposal by a random time of up to 800 ms, until one is decided. The delay
  starts once the check key is final.
- **Failed attempts:** with the delay only after check keys, all six commands still timed out in one run of three. A delay of up to 1.5 s was no faster.
  A delay after the first conflict made two simulator tests of `catalog_home` time out.
- **Open:** the six commands need 12 to 27 versions, and can exceed the script's 20 s. With a timeout of 45 s, all of 5 runs on a loaded machine
  finished, in 16 to 31 s including the setup.
- **Test:** `upgrade/concurrent_changes_void_each_other`, which depends on timing, and can still fail.
