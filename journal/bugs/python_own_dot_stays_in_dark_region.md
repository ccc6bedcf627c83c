# The Python library kept a caller's increment in its dark region

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** An increment with a dot from `create_writer` stayed unknown for a whole outage, although its keyspace survived a region and the other
region accepted that dot.

**Cause.** The library sent a dot only to the region of its writer, whatever the keyspace.

**Fix.** After a failure, a caller's dot goes to other regions too. One that replies `WRONGREGION` is not asked again, and does not replace the
earlier error. A list of the spanning keyspaces would be missing in a process that starts during the outage. The library's own writer for a keyspace
that may not have existed yet is replaced after 1 s.

**Tests.** `regions/python_own_dot_stays_in_dark_region`.
