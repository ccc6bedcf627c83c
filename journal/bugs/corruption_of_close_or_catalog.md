# Memory corruption in a `Close` or in the catalog was passed on

**Found by** the project itself, as what [the checksum of a batch](corrupt_state_answers_under_load.md) left.

**Symptom.** A flipped bit in the length of a closed stream, or in a change of the catalog, would be used, written to checkpoints and sent to peers.

**Cause.** Both stay in memory for the life of a process. Files and connections compute their checksums from that memory.

**Fix.** An applied or held `Close`, and each change in the catalog's history, is `Checksummed`: every read verifies it, and a mismatch stops the
process. The checksum is not encoded, so no format changes.

**Cost.** 8 bytes for each stream and each change, and one hash of the record for each read. The time was not measured.

**Limit.** A `Close` has no checksum while it is being decided or waits in a queue. Neither have the schema and the members that a replica has decoded from
the history. The wrapper does not suit those: each update reads the definition of its keyspace several times, and would hash its name, type and triggers each
time. They are decoded again at the next start.

**Tests.** `changed_length_of_an_applied_close_is_detected`. `change_of_a_decoded_keyspace_definition_is_detected` shows the limit, and is expected to fail.
