# A source cannot write the hash tag of a race

**Found by** an independent tester (a model).

**Symptom.** With shards, each key of a race needs a constant tag, as in `race:{cup}ada`. The connector rejects the template
`race:{{cup}}{winner}`, so a race can be fed only if each message has the tag as a field.

**Cause.** `parse_setting_template` in `crates/connect/src/config.rs` takes every `{{text}}` for the placeholder of another
template language, also if the template has a field elsewhere.

**Fix.** The first `{{text}}` in the name of a key is accepted, if a field follows it.

**Failed attempt.** Every template with a field accepted `{{text}}`. An independent tester (a model) showed that the mistake
`event_id = "{round}-{{match}}"` then passed `--check`, and would have merged the wins of a round. A second version accepted the tag
anywhere in a key with a field, so `quests:{season}/{{winner}}` would have merged all players.

**Cost.** A mistyped field before a correct one, as in `quests:{{winner}}/{day}`, was accepted as a tag. That is [fixed](mistyped_field_is_hash_tag.md).

**Tests.** `connectors/source_rejects_constant_hash_tag`, `test_key_with_hash_tag_is_valid`, `test_invalid_file_is_rejected_with_its_cause`.
