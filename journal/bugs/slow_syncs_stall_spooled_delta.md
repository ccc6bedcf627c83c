# Slow syncs stalled a state delta that used its temporary file

**Found by** an independent tester (a model), in the fix of [the queue of counters](repair_queues_all_counter_chunks.md).

**Symptom.** With 500 ms for each sync, a delta of 100 MiB took 16 s at one replica and 3 s at its peers. With blocked syncs it waited for the disk.

**Cause.** Each write of 1 MiB was synced before its chunks left memory, and the download waited for that.

**Fix.** The file need not survive a crash, so no write waits for a sync. One background sync at a time still bounds the dirty data ahead of the log's syncs.

**Cost.** A failed writeback is noticed only when the range is read. If it is then wrong for 10 s, the replica exits.

**Tests.** `repair/slow_syncs_stall_spooled_delta`.
