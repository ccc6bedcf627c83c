# A repair kept all of its counters in memory

**Found by** an independent tester (a model).

**Symptom.** With `inbox_bytes` of 8 MiB, an empty replica queued all 48 MB of a delta's `map(counter)` boards.

**Cause.** A raised counter column cannot be taken back, so no chunk with counters is installed before the download is complete. Nothing bounded
that part of the queue.

**Fix.** Once the queue has been full, chunks that cannot be installed yet go to a temporary file without a name, in writes of 1 MiB on the threads of
cold files. A background job syncs the file, and no write waits for it. Chunks have checksums, and are read 4 MiB ahead of their installation, lowest section
first, so no key overtakes a spooled acknowledgement. The script's queue fell to 10.5 MB.

A first version left the reserve of cold files free, which by default is 17% of the machine's memory. With less free space than that, nothing was spooled.
The file now leaves the size of the store plus 1 GiB, if that is less.

Installing counters early was rejected: after a failed download, the replica could apply no batch of those regions until it had another snapshot.

**Cost.** The excess is written and read once. If a write fails or the disk has only its reserve left, the excess stays in memory as before, and the replica
logs a warning. If a spooled range stays unreadable for 10 s, the replica exits, and restarts from its checkpoint.

**Tests.** `repair/repair_queues_all_counter_chunks` and `spooled_acknowledgements_are_installed_before_their_keys`.
