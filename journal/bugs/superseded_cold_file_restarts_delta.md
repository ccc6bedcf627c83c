# A scan that yielded nothing for 4 s restarted a delta forever

**Found by** an independent tester (a model).

**Symptom.** A replica with an empty disk never became ready while its sources read a large cold file whose records were all superseded.

**Cause.** The receiver could not tell a scan without output from a dead source.

**Fix.** A scan that a receiver waits for ends a group every 0.5 s in which it has made a step, even an empty group. A single read can still take
over 4 s, so each failed download doubles the timeout for reachable sources, up to 256 s.

**Cost.** After failed downloads, a reachable source whose disk hangs is abandoned later.

**Tests.** `cold/superseded_cold_file_restarts_delta`. Its first version kept reads at 2 MB/s, at which one uninterrupted scan of the 60 MB of
files did not end within its 40 s. It now lifts that limit after 20 s, and allows no restart at all.
