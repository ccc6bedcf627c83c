# The outage of another region stopped all checks of cold files

**Found by** an independent tester (a model).

**Symptom.** For 15 minutes, a replica neither measured its free disk space nor read a failed block again.

**Cause.** `maintain_files` returned at once while eviction was deferred. That was meant for the seconds of a state delta, and later covered
partitions too.

**Fix.** Only the steps of merges are deferred.

**Cost.** A repair shares the disk with the verification of 1 MiB a second.

**Tests.** `cold/region_outage_stops_cold_file_checks`.
