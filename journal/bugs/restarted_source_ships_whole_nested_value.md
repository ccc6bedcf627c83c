# A restarted source shipped a whole nested value

**Found by** an independent tester (a model), in release 0.4.0.

**Symptom.** After one new member in each of ten nested sets, a replica downloaded 19.2 MiB instead of 0.2, for a `record` and for a `map(set)`.

**Cause.** A checkpoint divided only the outermost collection by stamp. A nested set got the stamp of its newest member.

**Fix.** The value is first divided into parts: each field of a record, each map value of over 16 KiB, and the rest of that map. Each pass
visits every part, so the stamps of the pieces still ascend. The replica now downloads 0.2 MiB. The format is unchanged.

**Cost.** A checkpoint reads the size of each value of a large map of collections once more. That time was not measured.

**Tests.** `repair/restarted_source_ships_whole_nested_value`, `restart_preserves_which_parts_of_nested_values_changed` and
`copy_of_a_nested_value_selects_every_change`.
