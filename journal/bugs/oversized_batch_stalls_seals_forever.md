# One request formed a batch that no peer could receive

**Found by** an independent tester (a model).

**Symptom.** With 600 inactive groups, one `BATCH` of 32,000 tallies formed a batch of 73 MB. Every message with it was dropped,
so its stream could neither commit nor close, and no key became final again, also after a restart.

**Cause.** An update adds a mark for each inactive group, and in a baseline an acknowledgement for each group. The cost that
divides a request counted only triggers. A peer message had at most 64 MiB.

**Fix.** Each such record now counts toward the batch limit, and a request marks a key once.

A log of 0.2.0 can still hold such a batch, and every `Close` of its stream includes it. A larger message is therefore sent in
fragments, on the repair lane, to a peer that supports wire version 5. That cannot wait for the activation, which needs a seal.
Dropping the batch at the start was rejected: several batches that each fit a message can exceed it together in a promise, and
those may be committed.

The first attempt, fragments alone, did not seal within 120 s. Tracking unmarked values read the batch once for each group, and
the encoder copied it byte by byte for each repeated ballot. Both now take one fast pass.

**Cost.** A request to such a keyspace takes many batches, and its rest can be shed with `OVERLOADED`. Fragments are a new part of
the framing. After the upgrade, each replica stalls for some seconds while it joins the old batch.

**Tests.** `limits/oversized_batch_stalls_seals_forever`, `upgrade/oversized_batch_of_0_2_0_is_replicated`,
`marks_of_inactive_groups_count_toward_the_batch_limit`, `marks_are_added_once_for_each_key` and
`delivers_an_oversized_message_in_fragments`.
