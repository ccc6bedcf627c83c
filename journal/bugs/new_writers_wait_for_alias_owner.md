# New writers of other regions waited for one stream of the home region

- **Found by** an independent tester (a model).
- **Symptom:** two of six replicas of a home region were cut off. From another region, every increment of its counters was refused, with any
  new writer, until the heal.
- **Cause:** the successor of the home region's genesis stream registered the alias of every foreign writer, and could not be closed.
- **Fix (version 5):** if that stream trails the newest one of its region by 1 s when a writer is issued, the registration names the newest as the
  writer's `alias_stream`. Only that stream registers the alias. Once it is closed, the successor of the genesis stream does again, after it has
  applied the `Close`, and with it any registration.
- **Rejected on paper:** passing the right to the named stream's successors. The name would have to be advanced when streams are forgotten, and
  a state delta could then bring it ahead of the `Close` that justifies it.
- **Cost:** 8 more bytes for such a writer, in its registration and in snapshots. A writer names one stream, so with two stalled home regions it
  works in one of them. A stall shows only after some update, and `WRITER` hands out writers that are up to 3.5 s old.
- **Tests:** `counters/new_writers_wait_for_alias_owner`; `new_writer_of_another_region_counts_once_while_the_owner_of_aliases_is_stalled` and
  `only_the_alias_stream_of_a_writer_registers_its_alias` in the simulator; `stream_writers/alias_stream` in `tools/models`
  (1,842,430 states), whose mutant counts a dot twice.
