# A source took the mistyped `{{winner}}` for a hash tag

**Found by** the project, as the cost of [an earlier fix](source_rejects_constant_hash_tag.md).

**Symptom.** With `quests:{{winner}}/{day}`, the wins of all players counted for the one key `quests:{winner}/9`.

**Cause.** The template has the same form as `race:{{cup}}{winner}`.

**Fix.** A constant tag must be the `hash_tag` of its keyspace. Otherwise the message is a dead letter with the reason `INVALID`, which names the mistake.

**Rejected.** Looking for a field of that name in the message: a draw has no `winner`, and would still count for the wrong key.

**Cost.** A keyspace without `hash_tag` can get a constant tag only from a field of the message. `--check` reads no schema, so it accepts the template.

**Test.** `test_mistyped_field_is_no_hash_tag`.
