# A session missed its own acknowledged increment

**Found by** an independent tester (a model). No release has it.

**Symptom.** `INCRBY` with a new writer of another region got `OK` in the keyspace's home region, and the session's next `ATLEAST` got nil.

**Cause.** [An earlier fix](unknown_writer_is_refused_in_other_region.md) sends such an increment to the writer's region, which returns it to any member of
the home region. A reply to another region named only the streams of the replier's own, and so omitted the batch with the increment.

**Fix.** The reply to a request that was forwarded again also keeps the streams of its keyspaces' home regions. Keeping every stream was
rejected: the requester would wait for regions that it may not reach.

**Cost.** The increment gets `UNKNOWN` if its first replica cannot apply that batch in time.

**Tests.** `sessions/returned_increment_is_missing_from_session`.
