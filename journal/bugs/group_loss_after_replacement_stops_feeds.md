# Two of three members counted as a minority after a replacement

- **Found** by an independent tester (a model).
- **Symptom:** a replica failed just after a replacement became ready. Empty feeds got `LAGGING` at the two others, and updates were refused after 31 MiB.
- **Cause:** the replacement had no vote yet, and a minority was defined by votes.
- **Fix:** a replica is in no minority if it reaches most members, and the others share one failure group. Those can commit nothing that it lacks.
- **Limit:** truncation and the voter change still need the failed replica, so the log grows until it returns or is declared destroyed.
- **Test:** the script of this name.
