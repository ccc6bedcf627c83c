# An evicted key was shipped whole

**Found by** an independent tester (a model), in release 0.4.0.

**Symptom.** After one new member in each of ten sets of 2 MB, a replica downloaded 11.6 MiB instead of 0.2.

**Cause.** A cold record had one stamp, so a state delta could select only all of it or nothing. A load lost the stamps of the members too.

**Fix.** From wire version 7 on, the record of a value of over 64 KiB is a list of pieces with stamps, oldest first. A state delta sends the
pieces since its base without decoding them, and a load gives each piece its epoch again. The replica now downloads 0.2 MiB.

**Failed attempt.** The first ranges of stamps were a quarter of their age wide, and the passes merged the oldest range with a third of
the others. A bulk load shortly before the cut was then shipped again. Ranges are now a thirty-second of their age, and the oldest is never merged.

**Cost.** Release 0.4.0 cannot read such a record. A flush traverses a large value once for each pass, on its own thread. That time was not
measured. A record of an earlier release stays whole until its value changes.

**Tests.** `repair/evicted_key_is_shipped_whole`, and `eviction_preserves_which_parts_of_large_values_changed`.
