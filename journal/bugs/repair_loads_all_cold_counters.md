# A repair held all cold keys with counters in the store

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 16 MiB, a replica with an empty disk took 160 MB of final `map(counter)` boards into its store.

**Cause.** A key with counters leaves memory only once it is final, since an increment is not a join. No key is final before the end of an
installation.

**Fix.** An installation computes the finality at the position of its snapshot. If it adopts every region in which the replica lacks a part of that
position, no increment can follow for a key that is final there, so that key may leave. The same holds for the keys of a keyspace that is sealed
there, and for a restore. No answer uses that finality. A loss that the replica has not seen accepted limits it.

**Still open.** The compressed chunks with counters are queued until the download is complete, outside the store: 160 MB in this script.

That queue has the script `repair/repair_queues_all_counter_chunks`, which is expected to fail. Installing counters early is no fix: if the source then fails,
the raised columns cannot be taken back, and the replica could only restart from its checkpoint. Writing the queue to disk would be one, and was not built.

**Tests.** `cold/repair_loads_all_cold_counters` and `key_with_counters_leaves_during_an_installation_only_if_no_increment_can_follow`.
