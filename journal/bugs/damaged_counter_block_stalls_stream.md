# A damaged cold block stalled the stream of another region

**Found by** an independent tester (a model).

**Symptom.** Boards with counters were sealed and evicted during a partition, while the other side incremented them. One replica
was down, and a bit flipped in a cold file of another. After the heal, the damaged replica applied nothing more of that origin. It lacked
updates of unrelated keyspaces, and after about 10 s replied `LAGGING` to unrelated queries and `UNKNOWN` to unrelated updates.
Two damaged replicas also stall, and stay so until an operator acts.

**Cause.** A batch [waited for the load](outage_keeps_closed_keys_in_memory.md) of each key that it increments, and a failed load never ends.

**Fix.** The batch is joined at once. An increment of a key whose record is not in memory is added to the partial cell, and its amount is also kept
as a deferred increment, which the record gets after its load. That is exact, because `max(record, cell) + a = max(record + a, cell + a)` in each column.
Digests, state deltas, backups and the unmarked values of an inactive group add those amounts to the records that they read. A checkpoint has them in a new
section of its first chunk, which is empty before wire version 7. The copy of a move sums columns, so it waits for the load of such a key.

**Rejected designs.** Dropping the increment of a damaged key would turn a temporary read error into a loss. Delaying checkpoints until the load would fill the log.

**Cost.** Deferred increments may take an eighth of the eviction threshold, within 1 to 32 MiB. Beyond that, a batch that increments a cold key waits
again, so a damaged block with over 10,000 to 400,000 incremented counters still stalls a stream. A merge of two states after a loss of logs, and a backup
with undecided batches, still wait for the keys that their batches increment.

**Tests.** `cold/damaged_counter_block_stalls_stream`, `late_increment_of_a_damaged_key_stalls_no_stream_and_survives_a_restart`, and the store's
`late_increments` tests. `every_route_gives_the_state_of_the_applied_batches` now evicts closed keys with counters.
