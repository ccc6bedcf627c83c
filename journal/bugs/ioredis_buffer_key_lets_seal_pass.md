# The manual's function for ioredis keeps no order for `Buffer` keys

- **Found by** an independent tester (a model), in the review of [an earlier fix](ioredis_master_change_lets_seal_pass.md).
- **Symptom:** after a change of the master, a `SEAL` gets `OK`, and the earlier `TALLY` of its key gets `SEALED` or `REFUSED`. The final value lacks it.
- **Cause:** `pendingByKey` in `sendKeyedCommand` is a `Map`, which compares a `Buffer` by identity. Two buffers with equal bytes have separate entries.
- **Fix:** the map is indexed by the bytes of the key in hexadecimal, so a string and a `Buffer` with equal bytes also share an entry.
- **Cost:** one conversion for each command.
- **Test:** `shards/ioredis_buffer_key_lets_seal_pass`.
