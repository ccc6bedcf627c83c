# A Python client keeps a writer of the wrong region

**Found by** an independent tester (a model).

**Symptom.** Once an address leads to another region, every increment fails with `WRONGREGION` until the process restarts.

**Cause.** Writers were cached by address and keyspace.

**Fix.** The region is a part of that key.

**Tests.** `clients/python_writer_outlives_region_change`.
